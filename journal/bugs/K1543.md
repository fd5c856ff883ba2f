# K1543: an interrupted backup left a copy of all text

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A hidden directory kept deleted text.

**Cause:** SIGTERM ran no cleanup, and no later command looked for the directory.

**Fix:** SIGTERM and SIGHUP raise an exception. Each directory is locked while in use, and the next backup or restore there removes unlocked ones.

**Test:** `tests/journal/test_object_backups.py`
