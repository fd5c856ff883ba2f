# K1500: One home that kept restarting used all of a request's attempts

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of 0.9.0

**Symptom:** A home's agent was restarted five times, or its power was cut six times, while a healthy home was full. The request failed with `attempts_exhausted`.

**Cause:** The last attempt was kept for another home only after engine faults. A closed link, an unknown attempt and a repeated power cut also use attempts.

**Fix:** These losses count too.

**Test:** `tests/simulator/test_blame.py::test_home_that_keeps_losing_a_request_does_not_get_its_last_attempt`

**Cost:** That attempt waits for the other home, also while the first one has recovered.
