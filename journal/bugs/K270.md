# K270: an assistant prefill with a JSON format got 400

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** On llama-server, a request that ended with the assistant's `{` got 400, "the model's output is not JSON". Release 0.7.0 gave the rest of the object.

**Cause:** The check that [K139](K139.md) added saw only the continuation.

**Fix:** On llama-server, the check joins the prefill and the continuation, without leading reasoning or a code fence. If that is not JSON and the request has no `stop`, it checks the output
alone, because a server can be set to start a new turn instead.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** An answer with a prefill is parsed twice.

**Failed attempts:** Checking the output alone also with `stop` took the `1` of a truncated `{"a": 1` for the whole answer.
