# K2481: After a renaming, other metros refused the jobs of earlier turns

**Status:** fixed

**Rank:** 2

**Found by:** the test of [K2441](K2441.md)

**Symptom:** A metro was renamed while it owed a turn to another metro's conversation. The turn's text stayed in its journal for good, also after the conversation's delete.

**Cause:** A job has no API key, so its call must name an ID of the caller's metro. That check compared the ID's name with the caller's present name.

**Fix:** The check finds the present name of the ID's metro.

**Test:** `tests/simulator/test_renamed_metro.py::test_delete_erases_the_turns_of_an_earlier_name_that_is_declared_lost`
