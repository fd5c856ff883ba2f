# K341: A delete that overtook the receipt made a delivered completion free

**Status:** removed. What remained existed only beside routers of 0.7.0.

**Found by:** an independent model-run test

**Symptom:** With a delete right after each reply, 113 of 300 completions were `never_fetched` in format 1, and 40 of 300 beside a router of 0.7.0 in format 2.

**Cause:** The tombstone lacked `is_usage_deferred`, so the receipt billed nothing. A tombstone of 0.7.0 also lacks `adjustment`.

**Fix:** A bill is a value of its own, which no fetch, cancel or delete rewrites.

**Test:** `tests/journal/test_receipt_orders.py`

**Cost:** A receipt that finds a tombstone takes a few more reads.

**Failed attempts:** None.
