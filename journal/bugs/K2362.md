# K2362: After a rotation, lines that continued another metro's response got 401

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of the fix of [K1032](K1032.md)

**Symptom:** 268 of 300 lines failed, and the batch ended as `completed`.

**Cause:** Other metros accepted the old key's proof only for submissions.

**Fix:** They also accept it for the reads of a history.

**Cost:** Until `key revoke`, or for 24 hours, a stolen router can still read the responses whose IDs it knows.

**Test:** `tests/batches/test_key_changes.py::test_lines_after_a_rotation_are_billed_to_the_new_key_and_read_other_metros`
