# K280: A cancelled prompt that ended with `</think>` was billed as one token

**Status:** partly fixed. A cancelled prompt still costs about one token if its text is in tools or has no spaces.
That is an expected failure in `tests/known_issues/test_partial_fixes.py`.

**Found by:** an independent model-run test

**Symptom:** A user message of 8,000 tokens cost 1. It was never released.

**Cause:** The estimate of [K131](K131.md) left out reasoning in every role's message. Templates drop it only in the assistant's.

**Fix:** It is left out only there.

**Test:** `tests/router/test_billed_estimates.py::test_only_an_answers_reasoning_is_left_out`

**Cost:** None. The estimate still errs low by design, and a tenant can make it much lower: it counts no tools, no assistant text before `</think>`,
and text without spaces as one token. Only the model's tokenizer could be exact.

**Failed attempts:** None.
