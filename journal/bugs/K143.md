# K143: vLLM reported a truncated tool call as complete

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A call that `max_tokens` cut off ended with `tool_calls`, and was `completed` in Responses.

**Cause:** vLLM overwrites the finish reason of a stream that has a call.

**Fix:** The agent waits for the usage, and reports `length` if the answer reached the token limit or the context.

**Test:** `tests/node/test_engine_fields.py`, `test_tool_call_that_vllm_truncates_ends_with_length`. vLLM was a mock

**Cost:** A call that ends exactly at the limit is `length` too.

**Failed attempts:** None.
