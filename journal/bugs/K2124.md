# K2124: A managed vLLM did not start with a vision model of a short context

**Status:** fixed

**Found by:** an independent model-run test on a real vLLM with a vision model

**Symptom:** It exited, because the default context of 16,384 tokens exceeded the model's 8,192.

**Cause:** The agent read the limit only from the top level of `config.json`.

**Fix:** `text_config` takes precedence.

**Test:** `tests/engines/test_templates.py`, in the cases of the context's limit

**Cost:** None.
