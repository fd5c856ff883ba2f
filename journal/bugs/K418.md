# K418: with `tools`, llama-server's `logprobs` omits tokens

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** `Use the <tool_call> tag.` has entries only for `Use the < tag.`, and a call lacks those of its syntax.

**Cause:** The engine attaches a token's entry to that token's delta, and sends nothing while its parser withholds text.

**Fix:** The agent parses the raw text itself ([the design](../structured-output.md)). The engine then reports every token.

**Test:** `test_logprobs_have_the_tokens_of_a_call` in `tests/engines/test_adapters.py`

**Cost:** None.

**Failed attempts:** The engine ignored `parse_tool_calls: false`. A call without streaming would lose the progress chunks that a timely cancel needs, and a refusal would bring back [K156](K156.md).
