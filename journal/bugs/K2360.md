# K2360: A retry got a turn that its client had fetched by ID

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of the fix of [K1740](K1740.md)

**Symptom:** During an outage of the object store, a turn got 503 with its ID, and was fetched. The retry of the next equal turn got it again.

**Cause:** The error disclosed a turn that no call had claimed, and the outage prevented any write that could claim it.

**Fix:** A retry is a new call, and gets no other call's turn. That [rule](../owed-conversation-work.md#an-sdks-automatic-retry) has replaced all guessing.

**Failed attempts:** Without the ID in the error, a client could not tell an accepted turn from a refused one. A limit of 8 s on the retry left [K2395](K2395.md), and caused [K2364](K2364.md) and [K2396](K2396.md).

**Test:** `tests/simulator/test_sdk_retries.py::test_retry_does_not_get_a_turn_whose_id_an_error_has_disclosed`
