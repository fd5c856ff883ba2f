# K384: Ollama applied no grammar to a reasoning model's answer without reasoning

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** `{"city": "Paris"}` got 200 for the strict pattern `^[A-Z]{2}[a-z]+$`, and a `json_object` stream delivered prose before `invalid_output`.

**Cause:** For a reasoning model, `/api/chat` applies `format` only after non-empty reasoning. The agent trusted the grammar.

**Fix:** Ollama serves only text, so routers send such a request to another engine, or refuse it.

**Test:** `test_request_that_an_engine_would_answer_wrongly_is_refused` in `tests/node/test_engine_kinds.py`

**Cost:** A fleet with only Ollama cannot serve it.

**Failed attempts:** Two ways for conversations were rejected. Only a debug field returns the rendered prompt for a raw generation. A copy of the model without its parser would change the owner's store.
