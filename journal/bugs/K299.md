# K299: for multibyte text, `logprobs` lacks tokens on llama-server and has wrong `bytes` on Ollama

**Issue:** On llama-server, `logprob` is -9999 for a character of several tokens

**Workaround:** Use vLLM to score such text

**Status:** partly fixed. Ollama serves no `logprobs`.

**Rank:** limit

**Found by:** an independent model-run test on real engines

**Symptom:** llama-server gave 6 entries for 16 tokens. Ollama gave U+FFFD's bytes for each partial character.

**Cause:** Ollama replaces each byte of a partial character with U+FFFD before it computes `bytes`. llama-server sends nothing for a token that leaves a character incomplete; the entry of the character's last token has the whole character's text and only that token's probability.

**Fix:** For Ollama, the agent takes the lost bytes from the content. They are null for an alternative, and if the entries do not spell the content. For llama-server, the token count in `timings` shows an entry of several tokens, and its `logprob` becomes -9999 ([K487](K487.md)). Still open: the true probability.

**Test:** `tests/node/test_llama_tokens.py`. The open part is in `tests/node/test_llama_tokens.py::test_logprobs_have_an_entry_for_each_token`.

**Cost:** A program that adds up `logprob` must handle -9999.

**Failed attempts:** We tried llama-server b9222's other interfaces. A chat completion without streaming had 6 entries for 12 tokens, and `/completion` with `return_tokens`, streamed or not, 27 for 29. The engine never sends those probabilities.

**Argument:** llama-server sends no chunk for a token that leaves a character incomplete, on any of its streaming endpoints. The agent cannot compute the value, and marks it as OpenAI's API does.
