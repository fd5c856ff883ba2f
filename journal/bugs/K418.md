# K418: with `tools`, llama-server's `logprobs` omits tokens

**Status:** open

**Found by:** an independent model-run test on real engines

**Symptom:** `Use the <tool_call> tag.` has entries only for `Use the < tag.`, and a call lacks those of its syntax.

**Cause:** The engine attaches a token's entry to that token's delta, and sends nothing while its parser withholds text.

**Fix:** None. The entries never reach the agent.

**Test:** `test_logprobs_have_the_tokens_of_a_calls_syntax` in `tests/known_issues/test_engine_finds.py`

**Cost:** None.

**Failed attempts:** None was built. A call without streaming would lose the progress chunks that a timely cancel needs, and a refusal would bring back [K156](K156.md).
