# K551: an enforced `duration` cannot have a fraction

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** For Pydantic's `timedelta`, `PT1.5S` became `PT12000…` up to the token limit, on both engines. With `strict: false`, and in 0.7.0, it is unchanged.

**Cause:** JSON Schema takes `duration` from RFC 3339, which has no fractions, whereas Pydantic follows ISO 8601.

**Fix:** The agent writes the grammar itself ([the design](../structured-output.md)), and Ollama serves no schemas. A `duration` is ISO 8601's, with a sign and fractions.

**Test:** The case "fraction in a duration" of `tests/support/exact_answers.py`, on real engines and on their recordings; `tests/engines/test_grammar.py`

**Cost:** A client that validates by RFC 3339 gets a validation error for `PT1.5S`.

**Failed attempts:** None. As in [K537](K537.md), a request does not name its dialect, and a validator that follows RFC 3339 would reject the fraction.
