# K1006: Large usage queries time out, and delay other tenants' queries

**Status:** partly fixed

**Rank:** 3

**Issue:** A usage query that reads over about 6 million rows in one metro gets 503 after 30 s. Sixteen tenants with such queries can make those of others wait as long

**Workaround:** Query a shorter period. Whole hours and days read fewer rows

**Found by:** an independent model-run review. The figure is computed from the time for a row and half a core.

**Cause:** A row is one key, model, tier and minute. A metro ran four queries at once, each to its end.

**Fix:** Sixteen queries run at once, and take turns for each range of the log. A row takes 1.9 to 2.3 µs instead of 3.8 to 4.4.

**Why it remains:** A query's time grows with its rows, and each running query holds its results in memory.

**Failed attempts:** The faster loop was meant to remove the limit, and only doubled it.

**Test:** `tests/simulator/test_usage_queries.py`
