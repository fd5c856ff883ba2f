# K2550: a compaction's brief peak refused every tenant's writes

**Status:** fixed

**Found by:** the black-box check's scenario `full-journal`, which failed in every run

**Symptom:** While one tenant filled a journal of 8 MiB, the others got 1 to 10 replies of 503 `journal_unavailable`, all within about a second. We first took this for [K183](K183.md), and changing the expiry did nothing.

**Cause:** A compaction copies pages, and etcd counts both copies as in use until its next commits, which are a second apart. A log of each status showed 5.1, 8.2 and 4.8 MiB in turn. The tenants' shares ignore such a peak, but the store's own check of the quota did not.

**Fix:** The store refuses writes once the size has been above the quota for 3 s, or at once at twice the quota, which no peak reaches. `full-journal` then passed with seeds 31 to 33, which had all failed.

**Test:** `tests/journal/replicas/test_single_replica.py::test_brief_peak_of_the_size_does_not_fill_the_quota`

**Cost:** Accepted requests can write for 3 s more above the quota. New requests are still refused from 90% of it.
