# K1722: Closed streams blocked a tenant at 0.1% of its spend limit

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** After 13 closed streams, every call got 429 for as long as their answers were stored.

**Cause:** The first fix of [K1014](K1014.md) counted every unread answer.

**Fix:** Answers without a client or an `Idempotency-Key` complete only while at most 5% of the limit is unbilled ([K1014](K1014.md)). That leaves [K1665](K1665.md).

**Test:** `tests/simulator/test_fleet_limits.py::test_closed_streams_cause_no_final_refusal_below_the_spend_limit`
