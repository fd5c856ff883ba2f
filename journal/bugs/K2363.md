# K2363: A rotated key's batch exceeded the new key's spend limit

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of the fix of [K1032](K1032.md), which caused it

**Symptom:** With a limit of 100 cents that was set after the rotation, the batch spent 453.

**Cause:** A line reserved its cost under the new key, but was billed to the old one.

**Fix:** It is billed to the new key too.

**Test:** `tests/batches/test_key_changes.py::test_lines_after_a_rotation_are_billed_to_the_new_key_and_read_other_metros`
