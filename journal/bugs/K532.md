# K532: wrong tokens were reported for a reasoning model on Ollama

**Severity:** wrong

**Issue:** On Ollama, the usage of a reasoning model with a `TEMPLATE` omits the tokens of its reasoning tags if a stop sequence matches, or with a `response_format`

**Workaround:** Use llama-server for exact counts

**Status:** partly fixed

**Found by:** an independent model-run test on real engines

**Symptom:** With `response_format`, `logprobs` had a token that the answer lacked. With a matched stop sequence, the usage was 9 tokens instead of 18.

**Cause:** Before its second generation, Ollama discards the first one's content but sends its logprobs. With a `TEMPLATE`, it sends nothing for the tokens of reasoning tags, so the agent cannot count them.

**Fix:** The agent drops the logprobs of the empty chunk that ends the reasoning. Still open: where the agent counts, the usage omits the tags, in the tenant's favour.

**Test:** `tests/node/test_ollama_reasoning.py`. The open part is in `tests/known_issues/test_engine_finds.py`.

**Cost:** None.

**Failed attempts:** None. Ollama's raw stream has no trace of those tokens before its last line, and waiting for that would generate and count tokens after the stop sequence.
