# K143: vLLM reported a truncated tool call as complete

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A call that `max_tokens` cut off ended with `tool_calls`, and was `completed` in Responses.

**Cause:** vLLM overwrites the finish reason of a stream that has a call.

**Fix:** The agent waits for the usage, and reports `length` if the answer reached the token limit or the context.

**Test:** `tests/engines/test_adapters.py::test_truncated_call_ends_with_length`. The engine is a mock.

**Cost:** A call that ends exactly at the limit is `length` too.

**Failed attempts:** None.
