# K208: Calls by ID ignored routers that were learned from peers

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** After a router was added and the listed one died, new requests still reached the metro, but fetches and adopted streams ended with
`metro_unavailable`.

**Cause:** The resolver and the registry's replication had only the configured addresses, and a reload forgot the learned ones.

**Fix:** Both ask `RemoteMetros`, which keeps the reported addresses through a reload. A router that does not poll asks each metro for its addresses at its start, and then once a minute.

**Test:** `tests/simulator/test_calls_between_metros.py::test_fetch_uses_a_learned_router_also_after_a_reload`, and `test_fetch_uses_an_unlisted_router_without_a_forwarding_table` in that file

**Cost:** A call for another metro's ID starts the polls, as a new request does. Without polls, one TLS handshake a minute for each other metro. Learned addresses are not
stored, so a router that starts must reach one listed router.

**Failed attempts:** None.
