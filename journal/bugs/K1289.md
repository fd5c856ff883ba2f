# K1289: A lost metro made usage a partial sum

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** The usage API gave 200 with 1 of 21 requests.

**Cause:** The query omitted metros that were declared lost.

**Fix:** It asks every configured metro, and gives 503 without one.

**Test:** `tests/simulator/test_complete_sums.py::test_costs_are_refused_without_a_lost_metro`
