# K140: Managed Ollama dropped an unknown chat template

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** The model got no roles and no system message, and answered with nothing.

**Cause:** Ollama imports a file whose template it does not recognize with `{{ .Prompt }}`.

**Fix:** The health check reads the model's template. Without a renderer or a template that reads the messages, the GPU takes no work, and the status says why.

**Test:** `tests/node/test_engine_errors.py`, `test_ollama_without_a_chat_template_is_withheld`, on recorded replies

**Cost:** Such a file needs llama-server.

**Failed attempts:** None.
