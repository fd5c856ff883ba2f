# K188: A cancelled tool call kept running on Ollama

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** The call ran for 30 s after its cancel, and the GPU refused all tenants meanwhile.

**Cause:** Ollama cannot cancel a prefill, so the agent waited for the first output. Ollama buffers a tool call, which therefore has none.

**Fix:** With tools, the agent asks for logprobs, which Ollama sends while it buffers, and discards them. The first one shows that the prefill is over. If none
comes, the cancel is sent once the prefill must be over at the configured rate, counting a token for each byte.

**Test:** None. Its test was deleted when the agent began to parse calls and reasoning itself.

**Cost:** Ollama computes a log probability for each token of a request with tools.

**Failed attempts:** None.
