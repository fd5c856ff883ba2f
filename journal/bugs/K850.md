# K850: Calls that ended during a drain were not billed behind the generated HAProxy

**Status:** fixed

**Found by:** an independent test on real processes. No release has it.

**Symptom:** Of 30 calls without a stream that finished while their router drained, 8 to 30 were delivered in full and got no usage record.

**Cause:** `http-reuse always`. As far as could be inferred without a packet capture, HAProxy's TCP delays its acknowledgements on a busy pooled connection. A draining router's reply has
`Connection: close`, so HAProxy reset the connection first, and the router saw no delivery, as in [K680](K680.md).

**Fix:** The setting is HAProxy's default again, with which every call was billed. That costs the router a connection for each stream of a stock SDK.

**Test:** `tests/operations/test_generated_balancer.py::test_new_client_gets_a_new_connection_to_the_router`

**Failed attempts:** None.
