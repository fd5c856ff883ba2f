# K2233: A journal that release 0.9.0 had restored from a newer backup could not be backed up

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test, by reading

**Symptom:** Each backup failed.

**Cause:** That restore keeps the backup's table `store_location`, which a backup creates.

**Fix:** A backup replaces the table.

**Test:** `tests/journal/test_object_backups.py::test_journal_that_an_older_release_has_restored_can_be_backed_up`
