# K2180: A recovery lost the bills of requests that ran during the backup

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test

**Symptom:** Six requests ran during a backup, finished later and were archived unread. After a restore, their clients fetched complete answers, and none had the right usage record.

**Cause:** The backup held them as unfinished. The recovery skipped the bills of unfinished requests, and an adopter's `request_lost` bill replaced a replayed one.

**Fix:** The recovery first deletes the backup's record of each request that has an archived bill. It then replaces a `request_lost` bill, and discards its outcome. The tester's script now finds 0 of 6 wrong bills.

**Test:** `tests/simulator/test_recovered_bills.py::test_requests_that_ran_during_the_backup_keep_their_bills`
