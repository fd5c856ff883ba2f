# K1807: SIGHUP aborted a backup under nohup

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** The command exited 1 without a file.

**Cause:** The handler that removes temporary copies replaced an ignored signal too.

**Fix:** An ignored signal stays ignored.

**Test:** `tests/journal/test_object_backups.py::test_backup_keeps_ignoring_sighup`
