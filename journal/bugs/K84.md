# K84: Three end-to-end tests ran only on SQLite

**Status:** fixed

**Found by:** the project's records

**Symptom:** Two router kills and a drain had no run on etcd.

**Cause:** The suite was shortened.

**Fix:** They run on both journals. The lost-majority test still runs alone, which changes none of its limits.

**Test:** `tests/e2e/test_failures.py`

**Cost:** Three more tests on real processes.

**Failed attempts:** None.
