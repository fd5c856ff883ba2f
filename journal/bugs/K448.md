# K448: A forwarded completion is not billed

**Status:** open

**Found by:** the fault simulator at 88f712d, seeds 4009 and 9609

**Symptom:** A client got another metro's completion, and no usage record billed it.

**Cause:** Not traced. Both seeds pass at 4f6420c, whose timing differs, so a later fix may have caused it.

**Fix:** Not attempted.

**Test:** The expected failure in `tests/known_issues/test_fault_seeds.py`

**Cost:** None.

**Failed attempts:** None.
