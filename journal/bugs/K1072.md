# K1072: The registry's log bounds the fleet's rate of changes

**Rank:** 3

**Issue:** The whole fleet applies about six registry changes a second. With 600 routers, their reads of the log then exceed the rate that S3 guarantees for one prefix

**Workaround:** Send many changes as one array

**Status:** open

**Found by:** `scripts/metros-benchmark shared 1 3 6`

**Symptom:** With 60 metros and calls of 20 to 150 ms, six changes a second took 0.7 s at the median and up to 5.5 s, and each router made 9.8 reads a second, against 1.8 without changes.
Every router also reads the whole last entry every 10 s, so one of 1 MiB costs 600 routers 60 MB/s until the next change.

**Cause:** Entries are appended one at a time, and every router follows the store itself. See [target.md](../target.md#the-shared-parts).

**Test:** `tests/registry/test_change_rate.py`, with two expected failures

**Failed attempts:** In a prototype, only a metro's first router polled the log while entries arrived through the cache. The others read it every 2 s, which they need to tell an unknown key from a new one.
With ten routers and six changes a second, the reads fell from 10.4 to 9.1 a second for each, where the limit is 9.2. With twelve changes they stayed above 16, and the log took under ten of them, as before.
Each entry is signed for its position, with a key that only its caller has sent, so a writer cannot merge another router's entries into its own.
