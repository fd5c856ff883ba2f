# K490: One slow disk raised the fast majority's election timeout

**Status:** fixed

**Found by:** an independent model-run test. The second fix of [K439](K439.md) caused it.

**Symptom:** Replicas that restarted beside one slow disk kept a timeout of 6 s, and a leader's death stopped writes for 16 s instead of 0.2 s.

**Cause:** The start used the slowest disk of all.

**Fix:** It uses its own disk. After 10 s without an election, it uses the slowest of the fastest majority that answers.

**Test:** `tests/journal/replicas/test_slow_start.py::test_slow_disk_that_no_majority_needs_does_not_raise_the_timeout`

**Cost:** A timeout that was once raised still stays until every disk is fast.

**Failed attempts:** Using that majority from the start failed the test in 1 of 4 full runs, probably because the other fast replica had not reported yet.
