# K1355: Reasoning after a prefill was returned as content

**Status:** fixed

**Found by:** an independent model-run test on real processes

**Symptom:** On llama-server, `content` had the rest of the reasoning and `</think>`.

**Cause:** A chat without tools used the engine's parser.

**Fix:** The agent parses each answer to a prefill of a model with reasoning. `reasoning_effort` beside a prefill outside the reasoning gets 400.

**Test:** `tests/engines/test_adapters.py::test_reasoning_after_a_prefill_is_separated_and_counted`, on llama-server and vLLM

**Cost:** None.
