# K551: an enforced `duration` cannot have a fraction

**Severity:** wrong

**Issue:** On llama-server and Ollama, an enforced `duration` has no fraction, as in RFC 3339 but not in Pydantic, so the grammar changes `PT1.5S`

**Workaround:** Use a number of seconds

**Status:** open

**Found by:** an independent model-run test on real engines

**Symptom:** For Pydantic's `timedelta`, `PT1.5S` became `PT12000…` up to the token limit, on both engines. With `strict: false`, and in 0.7.0, it is unchanged.

**Cause:** JSON Schema takes `duration` from RFC 3339, which has no fractions, whereas Pydantic follows ISO 8601.

**Fix:** None.

**Test:** `tests/known_issues/test_engine_finds.py`

**Cost:** None.

**Failed attempts:** None. As in [K537](K537.md), a request does not name its dialect, and a validator that follows RFC 3339 would reject the fraction.
