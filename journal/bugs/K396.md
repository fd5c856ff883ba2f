# K396: Ollama's parser of tool calls changed or dropped output

**Severity:** wrong

**Issue:** On Ollama, with `tools` and a model that has a `TEMPLATE`, text after a call or its opening tag ends at its first character that spans several tokens, such as an emoji. Only an answer without a call then has `length`

**Workaround:** Use llama-server

**Status:** partly fixed

**Found by:** an independent model-run test on real engines

**Symptom:** 1234567890123456789 became 1234567890123456800, a call of `get_order_status` one of `get_order`, and an unknown or malformed call an empty answer.

**Cause:** The parser decodes numbers as float64, searches the text for any tool's name, and discards its buffer at the end.

**Fix:** The agent compares each call with the tokens in `logprobs`, restores its numbers and name, and delivers the dropped text as content. In a replayed call, an integer above 2^53 is sent as a string. If restored text has a character of several tokens (K434), it ends there, and an answer without a call has the finish reason `length`. Still open: that text is not delivered. Ollama replaces the bytes before any reply, and renders tools only with the parser on.

**Test:** `tests/node/test_ollama_tools.py`, from `test_calls_keep_their_digits_and_characters` on. The open part is in `tests/known_issues/test_engine_finds.py`.

**Cost:** A client can get a call of an unknown function, or the text of a truncated call.

**Failed attempts:** Cutting the restored text at the start of any stop sequence lost a last `<`, which begins `<|im_end|>`. Reporting `length` also after a whole call made clients discard it ([K488](K488.md)).
