# K1247: A delete during a backup left its bytes in the embedded store

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A deleted conversation was in the store's files 105 s after a delete that had overlapped a backup.

**Cause:** The checkpoint after a delete gave up after 200 ms, and only the next delete tried again.

**Fix:** A blocked checkpoint is repeated every second until it succeeds.

**Test:** `tests/objects/test_sqlite_objects.py::test_delete_during_a_backup_leaves_the_files_once_that_has_ended`
