# K1760: The router counted another prompt than the engine got

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K1342](K1342.md) caused it.

**Symptom:** For text with control tokens, `input_tokens.count` was 230 and `usage` 431. `truncation: "auto"` kept too much.

**Cause:** Only the agent escaped control tokens and rewrote histories.

**Fix:** Both use the same code, in `protocol/control_tokens.py` and `protocol/history.py`.

**Test:** `tests/api/test_prompt_sizes.py::test_count_is_that_of_the_prompt_which_a_home_builds`

**Cost:** The router takes an earlier answer's markers from the template's source, so the count of an answer that spells one can differ by a few tokens.
