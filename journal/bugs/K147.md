# K147: A prompt that fits got `context_length_exceeded`

**Severity:** wrong

**Issue:** A prompt that mostly repeats a token of over 12 letters can get `context_length_exceeded` although it fits

**Workaround:** Shorten it

**Status:** partly fixed. It remains for text that repeats a long token. That is an expected failure in `tests/known_issues/test_long_tokens.py`.

**Found by:** an independent model-run test

**Symptom:** A Russian document of 80% of the context got a final 400 without reaching an engine.

**Cause:** The router took twice the context, by the placement's estimate, as certain. That estimate is 2.6 times too high for Russian.

**Fix:** The refusal also needs a lower bound above the context: the number of words, or one token for 12 ASCII letters and 32 other bytes. It ignores
tools, media and assistant messages, which a template may shorten. Text that only repeats one of a tokenizer's few longer tokens could still be below
the bound.

**Test:** `tests/router/test_token_bounds.py`

**Cost:** Some prompts that are too long now travel to two homes before their 400.

**Failed attempts:** None.
