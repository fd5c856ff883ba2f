# K153: Ollama's limit on repeated tokens caused five generations and a 502

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** An answer with 40 zeros in a row was generated five times.

**Cause:** Ollama ends such a response without `done` or an error, which counted as its own failure.

**Fix:** A complete HTTP response without `done` is a refusal that names the limit, once the engine has passed its health check and the probe. A broken
connection remains a failure. Since [K274](K274.md), an answer with some output ends with `length` instead.

**Test:** `tests/node/test_engine_errors.py`, `test_ollamas_limit_on_repeated_tokens_is_a_refusal_before_any_output`

**Cost:** Ollama still cannot write such an answer.

**Failed attempts:** None.
