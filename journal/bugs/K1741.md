# K1741: A retry after a lost reply appends a finished call twice

**Status:** open

**Rank:** 2

**Issue:** If a turn or an addition without a key has completed, and then its router fails or its reply is lost, the SDK's retry appends it again

**Workaround:** Send an `Idempotency-Key`, as the project's client does

**Found by:** an independent model-run test of the fix of [K1233](K1233.md)

**Cause:** No fix can exist. In one run, a proxy acknowledges a reply and drops it. In another, the client gets the reply and makes an equal call, whose first try the proxy drops.
The routers receive the same bytes in both runs, but one retry must add nothing and the other must add a turn.

**Test:** `tests/api/test_conversation_store.py::test_retry_on_a_pooled_connection_adds_nothing_twice`, and `tests/sweep/test_operations.py::test_turn_is_appended_once_if_its_router_dies_before_the_reply`

**Failed attempts:** Three versions guessed which call a retry repeats. Each gave calls another call's result ([K1740](K1740.md), [K1821](K1821.md), [K2395](K2395.md)), which is worse, and was removed.
