# K474: One faulty home used up a moved request's attempts

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** During a power cut of 5 s at the healthy home, its requests failed five times in 0.3 s on a home whose engine answered 500.

**Cause:** A request avoided a home only while another was usable. [K314](K314.md) had fixed that for refusals only.

**Fix:** If one home alone has failed a request repeatedly, the last attempt waits for any other suitable home.

**Test:** `tests/simulator/test_waiting_work.py::test_one_faulty_home_does_not_use_up_the_attempts`

**Cost:** While the other homes have no power, the request waits for up to its total time, even if the faulty home has recovered.

**Failed attempts:** By reasoning only: not counting such failures would let a request that fails everywhere loop for an hour.
