# K2366: A rotated key's batch stalled just below its spend limit

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of the fix of [K1032](K1032.md), which caused it

**Symptom:** It waited for up to 110 s at 79 to 98 of 100 cents.

**Cause:** See [K2363](K2363.md).

**Fix:** The same.

**Test:** `tests/batches/test_key_changes.py::test_lines_after_a_rotation_are_billed_to_the_new_key_and_read_other_metros`
