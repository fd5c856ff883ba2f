# K1740: A retry could get the result of an earlier equal call

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of the fix of [K1233](K1233.md), which caused it

**Symptom:** After a 429 with a delay of 8 s, the third of "continue", "shorter", "continue" got the first one's response. After a first fix, the same needed two equal calls in a row.

**Cause:** The router guessed from a retry's connection and time whether the earlier call's reply had been lost.

**Fix:** A retry is a new call, and gets no other call's turn. That [rule](../owed-conversation-work.md#an-sdks-automatic-retry) has replaced all guessing.

**Cost:** A reply that is lost after the commit is no longer recognized ([K1741](K1741.md)).

**Test:** `tests/simulator/test_sdk_retries.py`
