# K308: Fetching a cancelled request could erase the bill of its stream

**Status:** removed. What remained existed only beside routers of 0.7.0.

**Found by:** an independent model-run test

**Symptom:** A stream that was cancelled while a fetch waited for the same request paid only for its prompt.

**Cause:** A failure's unbilled tokens were in `Outcome.adjustment`, which any complete receipt cleared, also that of a fetch with 0 tokens.

**Fix:** A bill is a value of its own, which no fetch, cancel or delete rewrites.

**Test:** `tests/journal/test_receipt_orders.py`

**Cost:** A cancelled stream that received less than was relayed has its record 30 s later. In format 1, one that was closed just before its cancel
has it at the expiry ([K18](K18.md)). In format 2, a router of 0.7.0 that deletes the request drops what is still unbilled.

**Failed attempts:** None.
