# K1664: A burst gets retryable refusals below a small spend limit

**Status:** open

**Rank:** 2

**Issue:** A burst that reserves over a tenth of what remains of a spend limit, or any burst in the last tenth, can get retryable 429s

**Workaround:** Let the SDK retry, and set `max_tokens`

**Found by:** a review of the fixes to spend limits

**Symptom:** Most of a first burst that would cost half of a limit gets `rate_limit_exceeded`.

**Cause:** Until its first lease, a metro has a tenth of the remainder divided by the number of metros. A small remainder admits one request at a time in each metro.

**Why it remains:** A request never waits for another metro, so a holder can admit only what no other may.

**Test:** `tests/simulator/test_spend_conservation.py::test_burst_of_half_the_limit_is_admitted`
