# K2103: One tenant's long prompts took all KV cache, and excluded others beside free slots

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test

**Symptom:** One tenant kept 12 prompts of 23,000 tokens running in half of the slots. Another got 429 for 23 of 40 short chats.

**Cause:** Shares and reserves count slots and prefill time, but a home also declines for lack of KV cache.

**Fix:** A tenant's further request on a GPU must leave one slot's part of the cache.

**Test:** `tests/node/test_engine_sizes.py::test_tenant_leaves_the_others_one_slots_kv_cache`

**Cost:** A tenant with several long prompts on one GPU loses that part, an eighth with 8 slots.

**Failed attempts:** Leaving that part only after another tenant had asked. The second tenant then got 429 for 14 of 40 chats, until the first long streams ended.
