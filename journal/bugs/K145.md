# K145: llama-server dropped a message's `reasoning`

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A replayed turn from an Ollama or vLLM home lost its reasoning.

**Cause:** llama-server reads only `reasoning_content`. It also dropped `refusal`, and refused a part of that type.

**Fix:** llama-server and vLLM get the reasoning under both names, and a refusal as text.

**Test:** `tests/node/test_engine_fields.py`, `test_replayed_message_reaches_the_template`

**Cost:** None.

**Failed attempts:** None.
