# K532: wrong tokens were reported for a reasoning model on Ollama

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** With `response_format`, `logprobs` had a token that the answer lacked. With a matched stop sequence, the usage was 9 tokens instead of 18.

**Cause:** Before its second generation, Ollama discards the first one's content but sends its logprobs. With a `TEMPLATE`, it sends nothing for the tokens of reasoning tags, so the agent cannot count them.

**Fix:** With a reasoning model, Ollama has neither the capability `stop` nor `structured_output`, so every count is its own.

**Test:** `test_ollama_has_stop_sequences_only_without_reasoning` in `tests/node/test_engine_kinds.py`

**Cost:** A fleet with only Ollama cannot serve it.

**Failed attempts:** None. Ollama's raw stream has no trace of those tokens before its last line, and waiting for that would generate and count tokens after the stop sequence.
