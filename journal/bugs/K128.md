# K128: A flex request with a rejected grant outlived its deadline

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With a deadline of 5 s, it failed after 46 s, when the GPU became free.

**Cause:** The state machine dropped the deadline for any second attempt, and the queue only for one that had run.

**Fix:** Both use one test, `has_run`.

**Test:** `tests/simulator/test_flex_queue.py::test_request_with_a_rejected_grant_fails_at_its_deadline`

**Cost:** None.

**Failed attempts:** None.
