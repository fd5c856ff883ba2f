# K1285: A preemption or a kill erased the pay for availability

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** A home that ran flex requests for 41 s was paid for 7.

**Cause:** An attempt's time was credited only at its end, and only if nothing had ended it early.

**Fix:** The time is credited as it passes.

**Test:** `tests/ledger/test_observations.py::test_attempt_is_paid_as_it_runs_whatever_ends_it`
