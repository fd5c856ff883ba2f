# K428: With a stopped router, a slow journal failed every request

**Status:** fixed

**Found by:** an independent model-run test. The attempt at [K390](K390.md) caused it.

**Symptom:** With one of three routers stopped and fsyncs of 0.6 s, 8 of 8 requests ended with `attempts_exhausted`.

**Cause:** On a slow journal a session is always uncertain, and the home no longer renewed the lease without the stopped router.

**Fix:** That attempt is undone.

**Test:** `tests/simulator/test_overlap.py::test_slow_journal_stops_no_attempt_after_a_router_has_left`

**Cost:** K390 is open again.

**Failed attempts:** None.
