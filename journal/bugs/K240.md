# K240: An SQLite restore could not replace a damaged journal

**Status:** fixed.

**Found by:** an independent model-run test.

**Symptom:** `restore --accept-data-loss` failed with "file is not a database".

**Cause:** It copied into the existing database.

**Fix:** It renames a new file into place: see [K94](K94.md).

**Test:** `tests/journal/test_sqlite_faults.py`.

**Cost:** None.

**Failed attempts:** None.
