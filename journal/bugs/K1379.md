# K1379: an SQLite backup omitted a store at another path

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** `journal backup` exited 0, and the restore had no tenants, keys or archive.

**Cause:** The command guessed the store's path, and skipped an absent file.

**Fix:** A router records the path beside its journal, and the backup keeps it for the restore. A backup fails if the journal has used a store that it cannot find. `--store-path` and `--s3` override the record.

**Test:** `tests/journal/test_object_backups.py`
