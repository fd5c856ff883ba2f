# K2575: Adopted streams that were closed stopped another stream far below a spend limit

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** Eight streams were resumed after a router's kill, and then closed. When they were cancelled, another stream failed with 20 of 100 cents delivered.

**Cause:** An adopter does not know how much was relayed before, so a cancel's highest cost is all of its output. The fix of [K2514](K2514.md) took that for a known cost, and so did the bill's open cost.

**Fix:** A failure counts only with what it has relayed or delivered.

**Test:** `tests/simulator/test_spend_conservation.py::test_unread_output_of_adopted_streams_stops_no_request`
