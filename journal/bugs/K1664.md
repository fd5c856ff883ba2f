# K1664: A burst gets retryable refusals below a small spend limit

**Status:** partly fixed

**Rank:** 2

**Issue:** A burst that reserves over about 60% of what remains of a spend limit can get retryable 429s

**Workaround:** Let the SDK retry, and set `max_tokens`

**Found by:** a review of the fixes to spend limits

**Symptom:** Most of a first burst that would cost half of a limit gets `rate_limit_exceeded`.

**Cause:** Until its first lease, a metro has a tenth of the remainder divided by the number of metros. A small remainder admits one request at a time in each metro.

**Fix:** A request that only its holder's lease would refuse waits for the next leases, for at most half of its deadline and 0.4 s.

**Why it remains:** Each lease is at most a third of the remainder, which bounds [K1663](K1663.md), and a refusal is due after a few renewals. A reservation is also higher than most costs.

**Failed attempts:** A burst of 90 cents had 90, 81 and 72 admitted under limits of 140, 120 and 101. Leases of up to 90% of the remainder gave 87, 78 and 72, or 63, 54 and 51 if they kept only a tenth for other holders: the first metro then takes what the second needs.

**Test:** `tests/simulator/test_spend_conservation.py::test_burst_below_the_limit_is_admitted`
