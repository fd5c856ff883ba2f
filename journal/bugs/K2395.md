# K2395: A retry could get a turn whose ID an outage had disclosed

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of the fix of [K2360](K2360.md)

**Symptom:** A turn without a key got 503 with its ID while its conversation's metro was down. The SDK's retry of an equal later call got that turn's ID and answer, and never ran.

**Cause:** A retry got any equal turn that no call had claimed, and the call that disclosed the ID could not write its claim.

**Fix:** A retry is a new call, and gets no other call's turn. That [rule](../owed-conversation-work.md#an-sdks-automatic-retry) has replaced all guessing.

**Failed attempts:** A fetch claimed the turn, which left every turn that nobody fetched.

**Test:** `tests/simulator/test_sdk_retries.py::test_retry_does_not_get_a_turn_that_was_disclosed_in_an_outage`, and `tests/simulator/test_retry_model.py`
