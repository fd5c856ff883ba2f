# K1228: A delete whose first write was late left the turn in its chain

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** The response gave 410, and three later prompts had its text.

**Cause:** The janitor created the erasure's marker without removing the chain's copy.

**Fix:** The janitor reads the record and removes the copy before it creates a missing marker.

**Test:** `tests/simulator/test_chain_copies.py::test_delete_whose_first_write_applies_late_ends_the_chain`
