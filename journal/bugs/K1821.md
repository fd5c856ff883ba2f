# K1821: The retry of a refused turn could get an equal concurrent turn

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of the fix of [K1233](K1233.md), which caused it

**Symptom:** Three equal, concurrent turns, of which a rate limit refused one, gave two responses.

**Cause:** A retry joined an equal pending turn, although that turn's own call was still connected.

**Fix:** Only the call that [claims a turn](../owed-conversation-work.md#an-sdks-automatic-retry) in the document returns it.

**Cost:** Such a retry starts after the equal turns have ended, and sees them in its history.

**Test:** `tests/simulator/test_sdk_retries.py::test_retry_of_a_refused_call_is_not_taken_for_an_equal_concurrent_turn`, and `test_no_two_calls_get_one_turn`
