# K311: A closed stream was not billed if its receipt was over 30 s late

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A forwarded stream that was closed during a partition was free. So was one that was resumed over 30 s after its outcome and closed again.

**Cause:** `apply_receipt` ignored a late partial receipt, and a request that was cancelled for want of a reader kept nothing that a receipt could bill.

**Fix:** A receipt is merged into the request's `Delivery`, which only grows, and the bill is a function of that. A router repeats a receipt for its own journal without a
timeout, and one for another metro for 24 hours.

**Test:** `tests/simulator/test_late_receipts.py`, `tests/simulator/test_pending_receipts.py` and `tests/billing/test_usage.py`

**Cost:** A router holds up to 100,000 pending receipts of each kind, and a drain waits for them up to `drain_timeout_s`.

**Failed attempts:** None.
