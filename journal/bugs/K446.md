# K446: Stored flex responses expire on a nearly full disk

**Status:** open

**Found by:** an independent model-run test

**Symptom:** With 40 MiB free beside an SQLite journal, 159 of 200 accepted requests with prompts of 2 KB failed on an idle GPU.

**Cause:** Probably that a stored response keeps its input, so the fix of [K424](K424.md) counts each as growth.

**Fix:** Not attempted.

**Test:** The expected failure in `tests/known_issues/test_false_refusals.py`, which shows that rule alone

**Cost:** None.

**Failed attempts:** None.
