# K385: on Ollama, reasoning with `response_format` exceeded `max_tokens` and was billed as prompt

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** `max_tokens: 20` and a prompt of 127 tokens gave 26 tokens, and the usage 142 + 11.

**Cause:** After the reasoning, Ollama starts a second generation with the whole limit, and reports only that one's counts.

**Fix:** The agent measures the prompt with a generation of one token, counts the output through `logprobs`, and ends the answer at the limit.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** One more engine call before the first token. The end token and, with a `TEMPLATE`, the reasoning's tags are not billed.

**Failed attempts:** Subtracting the reasoning from the second prompt's count was rejected, because templates add or drop tokens around it.
