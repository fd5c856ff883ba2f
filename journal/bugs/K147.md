# K147: A prompt that fits got `context_length_exceeded`

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A Russian document of 80% of the context got a final 400 without reaching an engine.

**Cause:** The router took twice the context, by the placement's estimate, as certain. That estimate is 2.6 times too high for Russian.

**Fix:** The refusal also needs more words than the context has tokens. It ignores tools, media and assistant messages, which a template may shorten. An engine decides about every other prompt.

**Test:** `tests/router/test_token_bounds.py`

**Cost:** A prompt that is too long but has few spaces, such as Japanese, travels to two homes before its 400.

**Failed attempts:** A second bound of one token for 12 letters or 32 other bytes still refused text that repeats a longer token.
