# K1821: The retry of a refused turn can get an equal concurrent turn

**Status:** open

**Rank:** 2

**Issue:** If one of several equal, concurrent turns of a conversation without keys is refused, the SDK's retry can get another one's response instead of its own

**Workaround:** Give each turn an `Idempotency-Key`

**Found by:** an independent model-run test of the fix of [K1233](K1233.md), which caused it

**Cause:** A retry joins an equal pending turn on any connection. The conversation does not know whether that turn's own call is still connected.

**Test:** `tests/simulator/test_conversation_jobs.py::test_retry_of_a_refused_call_is_not_taken_for_an_equal_concurrent_turn`

**Failed attempts:** None was built. Requiring a new connection prevents most cases. But behind a load balancer, each router's death then appends its running turns twice, which we judged more common.
