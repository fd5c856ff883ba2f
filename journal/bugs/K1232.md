# K1232: A turn's damaged outcome blocked its conversation

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** The list, a new turn and both deletes got 503.

**Cause:** Damage counted as an outage at each read, and a delete read the outcome first.

**Fix:** A read passes over such a turn. A delete erases a damaged outcome by its ID, and blocks the tenant's chain copies, because the turn's root is unknown.

**Test:** `tests/simulator/test_chain_copies.py::test_response_with_a_damaged_outcome_can_be_deleted_and_leaves_the_copy`

**Cost:** For ten minutes after such a delete, that tenant's chains read every turn.
