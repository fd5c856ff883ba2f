# K2441: After a renaming, a conversation's delete could keep its responses

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of the upgrade step of [K2384](K2384.md), which caused it

**Symptom:** A renamed metro's earlier name was declared lost. While its router restarted, a conversation's delete gave 200, and the responses from before the renaming were never erased.

**Cause:** Conversations took the lost name in a response's ID as proof that its metro was gone.

**Fix:** Reads, deletes and their jobs first ask for that metro's present name. While a metro that may have had the name does not answer, the name is not taken for lost, and the call gets 503.

**Test:** `tests/simulator/test_renamed_metro.py::test_delete_erases_the_turns_of_an_earlier_name_that_is_declared_lost`
