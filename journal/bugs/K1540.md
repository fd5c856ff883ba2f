# K1540: Totals omitted usage that was not archived yet

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** While the object store took no write, `usage totals` and the usage API gave 5 of 50 requests without an error.

**Cause:** A readable log counted as complete.

**Fix:** Both fail while the journal has older usage that the log lacks.

**Test:** `tests/simulator/test_complete_sums.py::test_costs_are_refused_while_the_archiver_lags`
