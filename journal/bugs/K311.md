# K311: A closed stream was not billed if its receipt was over 30 s late

**Severity:** minor

**Issue:** A delivered answer is not billed if every router with its receipt dies before the commit, or cannot reach the request's journal for 5 minutes

**Workaround:** Watch for `never_fetched` in the usage

**Status:** partly fixed. A receipt is lost after 5 minutes. That is an expected failure in `tests/known_issues/test_lost_receipt.py`.

**Found by:** an independent model-run test

**Symptom:** A forwarded stream that was closed during a partition was free. So was one that was resumed over 30 s after its outcome and closed again.

**Cause:** `apply_receipt` ignored a late partial receipt, and a request that was cancelled for want of a reader kept nothing that a receipt could bill.

**Fix:** A late receipt's tokens go to the key `receipt/ID/late`. If the request has no record yet, that value becomes it 30 s later. Otherwise it
is the one adjustment, and is held until the bill is complete or the retention has passed. A request that lost its reader keeps an `OpenBill`,
which a fetch does not raise.

**Test:** `tests/simulator/test_late_receipts.py::test_receipt_that_a_partition_delays_is_billed`, and `tests/journal/test_receipt_orders.py`

**Cost:** A partial adjustment is exported up to `retention_s` late, and a cancelled request can now have one. A stream that lost its reader without a
receipt has its record 30 s later. A receipt is still lost after 5 minutes without its metro, or once a `store: false` text is erased. One that arrives
between the adjustment's batch and the outcome's expiry makes a second adjustment; the sum is right.

**Failed attempts:** None.
