# K460: an Ollama template without the role `tool` dropped tools' results

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** The request got 200, with 54 prompt tokens instead of about 740.

**Cause:** Such a template has branches only for other roles.

**Fix:** Ollama serves only text, so routers send such a request to another engine, or refuse it. On vLLM and llama-server, a call that the template would drop becomes text.

**Test:** `test_request_that_an_engine_would_answer_wrongly_is_refused` in `tests/node/test_engine_kinds.py`; `test_call_that_the_template_would_drop_becomes_text` in `tests/engines/test_templates.py`

**Cost:** A fleet with only Ollama cannot serve it.

**Failed attempts:** None.
