# K1348: Parallel calls ended a conversation with Llama 3.1

**Status:** fixed

**Found by:** an independent model-run test on real processes

**Symptom:** After an answer with two calls, each request with that history got 400.

**Cause:** The template refuses two calls in one message.

**Fix:** Each call gets its own turn ([K1344](K1344.md)).

**Test:** `tests/engines/test_prompts.py::test_prompt_has_every_text_and_each_result_follows_its_call`

**Cost:** None.
