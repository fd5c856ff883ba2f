# K1821: The retry of a refused turn could get an equal concurrent turn

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of the fix of [K1233](K1233.md), which caused it

**Symptom:** Three equal, concurrent turns, of which a rate limit refused one, gave two responses.

**Cause:** A retry joined an equal pending turn, although that turn's own call was still connected.

**Fix:** A retry is a new call, and gets no other call's turn. That [rule](../owed-conversation-work.md#an-sdks-automatic-retry) has replaced all guessing.

**Test:** `tests/simulator/test_sdk_retries.py::test_retry_of_a_refused_call_is_not_taken_for_an_equal_concurrent_turn`, and `tests/simulator/test_retry_model.py`
