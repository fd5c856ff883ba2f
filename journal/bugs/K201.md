# K201: A boolean announcement cost the home its lease

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** The lease lapsed although `budget_watts` was valid.

**Cause:** A `bool` passed as an `int`, and the agent's decoder then refused the whole answer.

**Fix:** Such an announcement is ignored.

**Test:** `tests/node/test_panel_answers.py`

**Cost:** None.

**Failed attempts:** None.
