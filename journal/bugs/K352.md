# K352: Prefetched references took a router past 1 GiB

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K330](K330.md) caused it.

**Symptom:** 20 clients of one tenant, each with 62 references to outputs of 4 MB, raised a router's RSS to 1,417 MiB.

**Cause:** Each request read up to 64 responses at once, and a size is known only after the read. A read that the tenant's memory budget refused was kept as an
exception, whose traceback held the outcome.

**Fix:** A tenant's requests share 32 read slots at a router. As with queries, a read gives up its slot after 1 s, so that a failed metro blocks no other read.
A request stops prefetching after 2 MiB or an error, and keeps only the error's failure.

**Test:** `tests/api/test_histories.py::test_requests_of_a_tenant_share_a_limit_on_concurrent_reads`

**Cost:** A request with 64 references needs about twice the round trips, and more beside its tenant's other requests.

**Failed attempts:** None.
