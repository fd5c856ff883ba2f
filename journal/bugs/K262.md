# K262: Ollama penalized repetition without being asked

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** An honest Ollama failed canaries that llama-server had recorded with the same file.

**Cause:** Its default `repeat_penalty` is 1.1.

**Fix:** The agent sends 1.0 unless the request has a value. The canary run was not repeated.

**Test:** `tests/node/test_engine_kinds.py`, `test_ollama_gets_the_whole_conversation_and_may_not_truncate_it`

**Cost:** A model's own `repeat_penalty` no longer applies; `extra_request_fields` can set one.

**Failed attempts:** None.
