# K1339: llama-server rounded the numbers of earlier calls

**Status:** fixed

**Found by:** an independent model-run test on real processes

**Symptom:** The model read and repeated 12345.7 for 12345.67, and -1 for 18446744073709551615.

**Cause:** The engine parses arguments and tools, and prints floats with six digits.

**Fix:** Integers stand for such numbers while the engine renders the prompt, and the agent restores their text ([exact-prompts.md](../exact-prompts.md)).

**Test:** `tests/engines/test_adapters.py::test_numbers_of_earlier_calls_keep_their_digits`, on llama-server and vLLM

**Cost:** Such a chat needs one more call to the engine. A number that the engine would change becomes a string on vLLM, and for a model whose reasoning has no known syntax.
