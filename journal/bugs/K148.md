# K148: The default limit of `logprobs` made vLLM refuse a prompt that fits

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A prompt of half the context got `context_length_exceeded`.

**Cause:** The router adds `max_tokens`, and vLLM refuses a limit that exceeds the rest of the context.

**Fix:** If an engine refuses a request whose limit is that default, the agent sends it once more without the limit. The context then ends the answer earlier
than the limit would.

**Test:** `tests/node/test_engine_errors.py`, `test_default_limit_of_logprobs_causes_no_refusal`. vLLM was a mock

**Cost:** Such a request reaches the engine twice, the first time without work.

**Failed attempts:** None.
