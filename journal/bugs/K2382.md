# K2382: A moved request kept its turn on a GPU that could not take it

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test. The fix of [K2170](K2170.md) caused it, before its release.

**Symptom:** One long answer excluded a moved prompt from the GPU that kept its turn. New chats overtook it on the other GPU until their load ended, after 45 s.

**Cause:** The turn never left a usable GPU.

**Fix:** It passes to the next GPU after about 10 s, and again each time the wait has doubled.

**Test:** `tests/simulator/test_kv_cache_turns.py::test_turn_leaves_a_gpu_whose_long_answer_excludes_the_moved_request`
