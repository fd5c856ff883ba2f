# K157: llama-server refused a replayed call with empty `arguments`

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A conversation with a call of a function without parameters got 400.

**Cause:** The server parses `arguments` as JSON.

**Fix:** Empty arguments become `{}` for llama-server and vLLM, as they did for Ollama.

**Test:** `tests/node/test_engine_fields.py`, `test_replayed_message_reaches_the_template`

**Cost:** None.

**Failed attempts:** None.
