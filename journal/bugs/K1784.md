# K1784: After a restore, nothing new was archived for three minutes

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** After the restore of a backup that was 45 s old, new outcomes and bills reached the archive after 175 s instead of 2 s.

**Cause:** The replay moved the archiver's position to the lost journal's time, which was ahead of the restored clock.

**Fix:** The recovery lowers the position to the journal's time.

**Test:** `tests/archive/test_archiver.py::test_new_outcome_is_archived_at_once_after_the_restore_of_an_old_backup`
