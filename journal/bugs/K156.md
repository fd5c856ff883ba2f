# K156: llama-server refused `tools` with `logprobs`

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A blocking call that works on the engine got 400.

**Cause:** The agent always streams, and the server refuses that combination in a stream.

**Fix:** The agent sends the native field `n_probs`, which has the same effect.

**Test:** `test_logprobs_have_the_tokens_of_a_call` in `tests/engines/test_adapters.py`

**Cost:** A token that the server's tool parser withholds has no entry.

**Failed attempts:** None.
