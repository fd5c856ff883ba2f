# K1545: A backup slowed the embedded store's replacements and deletes

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** While a backup's read was open, each took 200 ms more.

**Cause:** Each waited for a checkpoint that the reader blocked.

**Fix:** After one blocked checkpoint, only a timer tries again, without waiting.

**Test:** `tests/objects/test_sqlite_objects.py::test_delete_during_a_backup_leaves_the_files_once_that_has_ended`
