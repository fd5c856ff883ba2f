# K2444: A turn that ran across a renaming was missing from its conversation

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of the upgrade step of [K2384](K2384.md), which caused it

**Symptom:** After the earlier name was declared lost, a background turn completed and was billed, but the items omitted it until somebody fetched it.

**Cause:** That of [K2441](K2441.md), which has the fix.

**Test:** `tests/simulator/test_renamed_metro.py::test_turn_of_an_earlier_name_that_is_declared_lost_is_appended`
