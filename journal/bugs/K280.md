# K280: A cancelled long prompt was billed as one token

**Severity:** minor

**Issue:** A cancelled request pays only a low estimate of its prompt

**Workaround:** Watch for `is_estimated` in the usage

**Details:** A cancelled request pays a low estimate of its prompt, which omits text that a template may drop: reasoning, tools, their calls and results, and some system messages. Beyond 32,768 characters, it counts only words.

**Status:** partly fixed

**Found by:** an independent model-run test

**Symptom:** A user message of 8,000 tokens that ended with `</think>` cost 1. So did a text without spaces, or in a tool's description. It was never released.

**Cause:** The estimate of [K131](K131.md) left out reasoning in every role's message, counted no tools, and split text only at spaces and digits.

**Fix:** Reasoning is left out only in the assistant's messages. A piece has at most 24 characters, or 128 of one symbol.

Still open: text that some templates drop is not counted, namely the assistant's before `</think>`, messages with tool calls, and tools. Counting it could bill a cancelled request more than a completed one. Only the model's template and tokenizer could be exact.

**Test:** `tests/router/test_billed_estimates.py`. The open part is in `tests/router/test_billed_estimates.py`.

**Cost:** None.

**Failed attempts:** Counting the tools' descriptions over-billed ([K405](K405.md)).
