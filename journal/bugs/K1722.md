# K1722: Closed streams blocked a tenant at 0.1% of its spend limit

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** After 13 closed streams, every call got 429 for as long as their answers were stored.

**Cause:** The first fix of [K1014](K1014.md) counted every unread answer.

**Fix:** Only an answer with an `Idempotency-Key` counts beyond its first usage record, which leaves [K1665](K1665.md).

**Test:** `tests/simulator/test_fleet_limits.py::test_closed_streams_cause_no_final_refusal_below_the_spend_limit`
