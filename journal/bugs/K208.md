# K208: Calls by ID ignored routers that were learned from peers

**Status:** partly fixed. Without a forwarding table, a router learns no address of another metro.
That is an expected failure in `tests/known_issues/test_partial_fixes.py`.

**Found by:** an independent model-run test

**Symptom:** After a router was added and the listed one died, new requests still reached the metro, but fetches and adopted streams ended with
`metro_unavailable`.

**Cause:** The resolver and the registry's replication had only the configured addresses, and a reload forgot the learned ones.

**Fix:** Both ask `RemoteMetros`, which keeps the reported addresses through a reload.

**Test:** `tests/simulator/test_calls_between_metros.py::test_fetch_uses_a_learned_router_also_after_a_reload`

**Cost:** A call for another metro's ID starts the polls, as a new request does. Addresses are still learned only by those polls, so only with a
forwarding table.

**Failed attempts:** None.
