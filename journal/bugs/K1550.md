# K1550: an SQLite restore needed twice the backup's size

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A backup of 184 MB could not be restored on an empty disk of 294 MB.

**Cause:** The journal's scratch copy kept the objects while the store was written, through a write-ahead log.

**Fix:** The copy drops them first, and the store is filled from the backup without a log.

**Test:** `tests/journal/test_object_backups.py::test_restore_holds_the_objects_once`
