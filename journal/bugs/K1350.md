# K1350: llama-server's penalties counted the prompt

**Status:** fixed

**Found by:** an independent model-run test on real processes

**Symptom:** `presence_penalty` changed the first token from "Yes" to "No".

**Cause:** Its sampler counts the last 64 tokens, including the prompt's, and no request field excludes those.

**Fix:** llama-server no longer reports `frequency_penalty` and `presence_penalty`, so such a request goes to vLLM or gets 400. `repetition_penalty` covers the whole text, as on vLLM. It needs the capability `logit_bias`, because routers of 0.9.0 could not read a record with a new capability.

**Test:** `tests/engines/test_adapters.py::test_penalty_counts_only_the_answer_or_is_refused`, on llama-server and vLLM

**Cost:** This breaks programs that send those two fields to a fleet with only llama-server. A catalogue's default keeps the engine's definition ([K1761](K1761.md)). A logit bias for the prompt's tokens would make only `frequency_penalty` exact, and only without media and `repetition_penalty`. It was not built.
