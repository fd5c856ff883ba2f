# K1356: `reasoning_tokens` was 0

**Status:** fixed

**Found by:** an independent model-run test on real processes

**Symptom:** A response with reasoning reported none.

**Cause:** llama-server, Ollama and vLLM's raw completions do not count it.

**Fix:** The agent counts the deltas of reasoning.

**Test:** `tests/engines/test_adapters.py::test_reasoning_after_a_prefill_is_separated_and_counted`, on llama-server and vLLM

**Cost:** The count omits the tags, and is too low if an engine merges tokens into one delta. No price depends on it.
