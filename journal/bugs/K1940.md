# K1940: Each receipt was confirmed by a second replica

**Status:** fixed

**Found by:** a count of a router's calls to etcd. Without any idempotency key, three quarters of its batches were followed by a confirmation.

**Cause:** A write with a condition is confirmed unless it says otherwise. Receipts had no condition until [epochs](../write-epochs.md) gave them one, and a busy router has receipts in nearly every batch. No release had this.

**Fix:** A receipt is not confirmed if it succeeds, like its request's record and outcome, and as in release 0.9.0. At 130 requests/s, confirmations fell from 0.21 to 0.12 for each request. The rest are the reads of maintenance.

**Test:** `test_stream_asks_no_second_replica` in `tests/simulator/test_common_path.py`.
