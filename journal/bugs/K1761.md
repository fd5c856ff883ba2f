# K1761: A model's default penalty excluded every llama-server

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K1350](K1350.md) caused it.

**Symptom:** After the agents' update, a model with a default `presence_penalty` served no request.

**Cause:** llama-server no longer reported the capability, and a default needed it like a client's value.

**Fix:** A penalty that equals the catalogue's default runs on llama-server as in 0.9.0.

**Test:** `tests/engines/test_prompts.py::test_default_penalty_of_a_model_excludes_no_llama_server`

**Cost:** There, such a default still counts the prompt's last tokens.
