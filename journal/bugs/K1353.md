# K1353: The demo's answer violated a schema with references

**Status:** fixed

**Found by:** an independent model-run test on real processes

**Symptom:** A Pydantic model with an enum got `{}` for that field.

**Cause:** The fake engine's placeholders ignored most keywords.

**Fix:** It searches for a value that passes the validator, and otherwise answers 400.

**Test:** `tests/fake_engine/test_structured_answers.py`

**Cost:** None.
