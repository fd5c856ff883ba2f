# K2100: A moved request with a long prompt starved behind newer short ones

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test

**Symptom:** After a power cut, a stream with a prompt of 24,000 tokens restarted only when the other load had ended, after 54 s. 161 newer chats started first.

**Cause:** A reservation that lacked KV cache held none, so each smaller one took the space that became free.

**Fix:** A GPU remembers such a moved request for a second, and declines new work that would take its space. Small requests still pass while much larger streams exclude it anyway. The same load now restarts it after 7.4 s.

**Test:** `test_new_work_leaves_the_kv_cache_to_a_moved_request_that_waits` and the next one in `tests/node/test_engine_sizes.py`

**Cost:** New requests can get 429 while the cache drains: 13 of 49 in that run. The fix is in the agent.
