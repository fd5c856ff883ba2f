# K1741: A retry on a pooled connection can append a finished call twice

**Status:** open

**Rank:** 2

**Issue:** If the reply to a finished turn or addition without a key is lost, and the SDK retries on a connection that was already open, the conversation gets it twice

**Workaround:** Send an `Idempotency-Key`, as the project's client does

**Found by:** an independent model-run test of the fix of [K1233](K1233.md)

**Cause:** Such a retry is equal to that of a later call with the same body, whose first try was refused. A load balancer's connections are usually open already. A retry is also taken for new after 4 s, or after another call to the conversation.

**Test:** `tests/api/test_conversation_store.py::test_retry_on_a_pooled_connection_adds_nothing_twice`

**Failed attempts:** None was built. Accepting any connection would drop a repeated "yes" after each refusal. A record of refusals needs a write during an overload, because the retry goes to another router.
