# K2443: A repeat got 410 while its renamed metro restarted

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of the fix of [K2384](K2384.md)

**Symptom:** After a renaming and `--lost OLD_NAME`, 4 of 8 repeats at another metro got the final `request_expired`. Ten seconds later they returned their answers.

**Cause:** A router that could not ask the metro for its names took the earlier name for lost.

**Fix:** That of [K2441](K2441.md). In the tester's script, all eight repeats now get 503.

**Test:** `tests/simulator/test_renamed_metro.py::test_delete_erases_the_turns_of_an_earlier_name_that_is_declared_lost` covers the shared check. No test covers a repeat.
