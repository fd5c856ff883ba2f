# K184: A tenant's words decided the class of an engine's error

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A request that llama-server quoted in a 500 became a context overflow, a crash or five failed attempts, depending on its words. Twenty such
requests a second suspended every GPU.

**Cause:** The patterns searched the whole error body.

**Fix:** A context overflow is recognized by the error's `type` or `code`. The remaining patterns match only at the start of the message, which the engine
writes. Any other 500 goes to the health check and the probe.

**Test:** `tests/node/test_engine_errors.py`, `test_quoted_text_does_not_decide_the_cause`, on a recorded reply

**Cost:** An overflow in words that we do not know is `invalid_request` instead of `context_length_exceeded`.

**Failed attempts:** Status and fields alone are not enough: Ollama's errors have only a message.
