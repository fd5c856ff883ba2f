# K1006: Large usage queries time out, and delay other tenants' queries

**Issue:** A usage query that reads over about 3 million rows in one metro gets 503 after 30 s. Four tenants with such queries can make those of others wait as long

**Workaround:** Query a shorter period. Whole hours and days read fewer rows

**Status:** open

**Rank:** 3

**Found by:** an independent model-run review. The figure is computed from 5 µs for a row and half a core.

**Cause:** A row is one key, model, tier and minute. A metro runs four queries at once, and a tenant's budget is not charged for their rows.

**Failed attempts:** None.

**Test:** None: it needs millions of rows and a real core.
