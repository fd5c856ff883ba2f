# K156: llama-server refused `tools` with `logprobs`

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A blocking call that works on the engine got 400.

**Cause:** The agent always streams, and the server refuses that combination in a stream.

**Fix:** The agent sends the native field `n_probs`, which has the same effect.

**Test:** `tests/node/test_engine_fields.py`, `test_llama_server_streams_logprobs_with_tools`, on a recorded reply

**Cost:** A token that the server's tool parser withholds has no entry.

**Failed attempts:** None.
