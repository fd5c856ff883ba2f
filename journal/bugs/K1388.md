# K1388: an export skipped records after an old backup's restore

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** 4 of 10 later requests were in no file.

**Cause:** The second migration's log had the lost log's ID.

**Fix:** Each migration's log has a random ID, and accepts the old journal's only with a cursor of the old format.

**Test:** `tests/journal/test_usage_export.py`

**Failed attempts:** The first version also refused the cursor 0, which has no checksum, so the export of a metro without earlier usage failed once after its upgrade.
