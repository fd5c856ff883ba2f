# K2170: One moved request that waited for KV cache blocked a whole metro

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test. The first fix of [K2100](K2100.md) caused it, before its release.

**Symptom:** With long answers on all four GPUs, another tenant's 90 chats all got 429 beside free slots.

**Cause:** Every GPU that a search had asked kept the request's turn.

**Fix:** Only the GPU that `Reserve.keeps_turn` names does. Concurrent moves tend to name the same one.

**Test:** `tests/simulator/test_kv_cache_turns.py::test_moved_request_that_waits_for_long_answers_blocks_only_one_gpu`
