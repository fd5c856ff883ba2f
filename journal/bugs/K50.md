# K50: A flood delays or refuses some requests of another tenant

**Rank:** 2

**Issue:** A flood of connections, requests or long prompts can delay other tenants. So can an ambiguous recursive schema

**Workaround:** Set rate limits, and limit connections

**Details:** A flood of connections or requests can delay or refuse other tenants. So can long prompts on about a dozen homes. An ambiguous recursive schema can slow an engine's sampling to seconds for each token.

**Status:** partly fixed

**Found by:** the project's records

**Symptom:** Beside 15,000 connections with large headers, 92 to 96% of a light tenant's requests were on time, and 85% at ten times a router's peak.
Beside a tenant that filled the journal, one stream got 503.

**Cause:** The accept backlog and the router's core are shared before a call's tenant is known. For the journal: a tenant's limit followed the journal's size only once a second, flex requests were checked before their wait for a commit, and one status above 80% of the quota refused every tenant. etcd's size includes history and has brief peaks: one status read 91% among others of at most 77%.

**Fix:** The writes since the last status count against the free space, and a flex request is checked again at its turn to commit. Small tenants are admitted up to 90% of the quota, by the lowest of three statuses. `full-journal` then passed with seeds 2 to 4. At the limit of connections, those without a key are now closed from the address that has the most, so a flood evicts no new connection from another address. Still open: a flood from the tenant's own address or from many, and the accept backlog and the core that floods share. In [the check of release 0.9.0](../promise-check.md#runs), `full-journal` had four such 503s again, within one second.

**Test:** `tests/simulator/test_journal_shares.py` (the two bursts) and `tests/journal/test_space.py::test_history_of_a_large_tenant_does_not_refuse_a_small_one`. `tests/api/test_connection_limit.py::test_new_connection_outlasts_a_flood_of_silent_ones` is an expected failure for one address: until its first headers, a tenant's connection is evicted like the flood's. The delays from the accept backlog and the shared core need `scripts/isolation-benchmark` and `scripts/overload-benchmark`.

**Cost:** With many small tenants, 10% of the quota instead of 20% remains for accepted requests' outcomes.

**Failed attempts:** Judged by the latest status alone, `full-journal` still had one 503 in one of three runs. A lower limit on accepted connections helped one flood and worsened another ([K1905](K1905.md)).
