# K1332: Refused references leaked every response that they had read

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** One repeated request of 1 KB took a router to 1,500 MiB in 59 s.

**Cause:** The error of a `TaskGroup` stayed in a cycle with the frames of its tasks.

**Fix:** Concurrent reads keep only the failure, and raise a new error.

**Test:** `tests/api/test_histories.py::test_refused_history_leaves_no_cycle`
