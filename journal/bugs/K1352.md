# K1352: A second message of reasoning became a tool call

**Status:** fixed

**Found by:** an independent model-run test on real processes

**Symptom:** In gpt-oss's syntax, the client got a call that the model never chose.

**Cause:** The grammar allowed reasoning only as the first message.

**Fix:** Any message may be reasoning. For the same cause, a call of an unknown function was renamed to a known one; it now arrives as text.

**Test:** `tests/engines/test_adapters.py::test_second_message_of_reasoning_is_no_call`, on llama-server and vLLM; `tests/engines/test_schema_dialects.py::test_call_of_an_unknown_function_is_not_renamed`

**Cost:** The grammar grows by about 20 bytes for each character of the tools' names.
