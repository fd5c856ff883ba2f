# K418: with `tools`, llama-server's `logprobs` omits tokens

**Severity:** minor

**Issue:** On llama-server, `logprob` is -9999 for a character of several tokens and for text that resembles a call, and a call's syntax has no entries

**Workaround:** Use another engine to score such text

**Status:** partly fixed

**Found by:** an independent model-run test on real engines

**Symptom:** `Use the <tool_call> tag.` has entries only for `Use the < tag.`, and a call lacks those of its syntax.

**Cause:** The engine attaches a token's entry to that token's delta, and sends nothing while its parser withholds text.

**Fix:** Content that lacks entries gets one whose `logprob` is -9999 ([K487](K487.md)), so no text is skipped silently. Still open: those probabilities, and the entries of a call's syntax, never reach the agent.

**Test:** `test_logprobs_spell_content_that_the_parser_withheld` in `tests/node/test_llama_tokens.py`. The open part is in `tests/known_issues/test_engine_finds.py`.

**Cost:** A program that adds up `logprob` must handle -9999.

**Failed attempts:** The engine ignored `parse_tool_calls: false`. A call without streaming would lose the progress chunks that a timely cancel needs, and a refusal would bring back [K156](K156.md).
