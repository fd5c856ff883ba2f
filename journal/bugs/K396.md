# K396: Ollama's parser of tool calls changed or dropped output

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** 1234567890123456789 became 1234567890123456800, a call of `get_order_status` one of `get_order`, and an unknown or malformed call an empty answer.

**Cause:** The parser decodes numbers as float64, searches the text for any tool's name, and discards its buffer at the end.

**Fix:** Ollama serves only text, so routers send such a request to another engine, or refuse it.

**Test:** `test_request_that_an_engine_would_answer_wrongly_is_refused` in `tests/node/test_engine_kinds.py`

**Cost:** A fleet with only Ollama cannot serve it.

**Failed attempts:** Cutting the restored text at the start of any stop sequence lost a last `<`, which begins `<|im_end|>`. Reporting `length` also after a whole call made clients discard it ([K488](K488.md)).
