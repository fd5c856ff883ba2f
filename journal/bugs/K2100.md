# K2100: A moved request with a long prompt starved behind newer short ones

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test

**Symptom:** After a power cut, a stream with a prompt of 24,000 tokens restarted only when the other load had ended, after 54 s. 161 newer chats started first.

**Cause:** A reservation that lacked KV cache held none, so each smaller one took the space that became free.

**Fix:** After a failed search, the router names one GPU ([K2170](K2170.md)). That remembers the request for a second, and declines new work that would take its space. Small requests still pass while much larger streams exclude it anyway.

**Test:** `tests/simulator/test_kv_cache_turns.py`, and `test_new_work_leaves_the_kv_cache_to_a_moved_request_that_waits` and the next one in `tests/node/test_engine_sizes.py`

**Cost:** That GPU takes no new work until enough of its streams have ended. With no other GPU, new requests get 429 meanwhile. Both the router and the agent need this release.
