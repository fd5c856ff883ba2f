# K1701: After a leader's kill, a large write waited 5.4 s and got 503

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of the fix of [K1504](K1504.md), which caused it

**Cause:** The wait for a large write compared only the terms that it read itself, so it missed an election that had ended before its first read.

**Fix:** It compares with the term that the router knew before the send.

**Test:** `tests/journal/test_etcd_client.py::test_large_write_is_repeated_only_after_a_change_of_leader`
