# K183: One flex batch filled the journal for every tenant

**Rank:** 2

**Issue:** One tenant's running requests can fill a small journal. Other tenants then get 503 until those outcomes are archived and indexed, for about 30 s, and with etcd until the next compaction

**Workaround:** Raise `quota_bytes`

**Details:** The outputs of one tenant's running interactive requests, up to 4 MiB each, can fill a small journal, so that other tenants get 503.

**Status:** partly fixed. The outputs of running interactive requests can still fill a small journal.
That is an expected failure in `tests/simulator/test_journal_shares.py::test_running_requests_of_one_tenant_do_not_fill_the_journal`.

**Found by:** an independent model-run test.

**Symptom:** A thousand small flex requests with long answers took the journal beyond its quota, and another tenant got 503.

**Cause:** The share was checked only at admission, when the outputs did not exist yet.

**Fix:** A tenant's queued flex work waits while its outcomes exceed its share. Its prompts do not count there, because only running them
frees them. Each flex request that a router starts also reserves space for its longest output ([K391](K391.md)) until it ends or waits again.
Above 80% of the quota, an archived outcome leaves the journal as soon as it is indexed, instead of after 120 s. In the test, the other tenant is refused in 31 of 180 seconds, against 122. A fetch of such an outcome needs the object store.

**Test:** `tests/simulator/test_journal_shares.py`.

**Cost:** Flex work that waits past its deadline for space fails with `no_capacity`. A small journal limits a tenant's concurrent flex requests: without a token limit, and with a context of
32,768 tokens, to about 1,300 for each GiB of quota, or 160 with `logprobs`.

**Failed attempts:** A prototype reserved each interactive request's longest output at its admission, as flex requests do. In the test, the other tenant was then never refused.
But on the same journal of 1.2 MB, still empty, 21 of a burst of 24 requests with answers of 10 tokens got 503, against none. Such requests cannot wait, and plain use is far more common than the bug, so it was not kept.
At admission, a burst of short answers and one of long answers look the same. Failing the long ones later would break the promise that accepted requests finish.
