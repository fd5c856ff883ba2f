# K429: Closing the etcd client could hang after a background loop's error

**Status:** fixed

**Found by:** one timeout of `test_loop_runs_again_after_an_error`

**Symptom:** The witness loop kept restarting until the test's timeout of 180 s.

**Cause:** If a child of `gather` fails just as the parent is cancelled, the parent gets only the error. `restart_on_error` then started the loop again.
The regression test shows this race; the original timeout was not traced.

**Fix:** It does not restart a task that has a cancellation request.

**Test:** `tests/journal/test_background_loops.py::test_cancellation_that_coincides_with_an_error_ends_the_loop`

**Cost:** None.

**Failed attempts:** None.
