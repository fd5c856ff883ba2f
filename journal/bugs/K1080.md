# K1080: a backup accepted another journal's embedded store

**Status:** fixed

**Found by:** a model-run check of the operator's manual

**Symptom:** A wrong path gave a backup without the archive.

**Cause:** `backup` and `add-store` did not compare the store with the journal.

**Fix:** Both compare the store's identity with the one in the journal's copy.

**Test:** `tests/journal/test_object_backups.py`
