# K1233: An SDK's automatic retry appended a turn twice

**Status:** fixed, except for a reply that is lost after the turn's commit ([K1741](K1741.md))

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** One lost reply left user, assistant, user, assistant. So did a router's death during a turn.

**Cause:** Nothing tied a retry without a key to its first try.

**Fix:** A blocking turn without a key [completes only for a client](../owed-conversation-work.md#an-sdks-automatic-retry), so the turn of a dead router is cancelled, and only its retry is appended. The test that found this bug drops a whole reply in a proxy, which is the remaining case.

**Test:** `CreateTurn` in `tests/sweep/test_operations.py`, and `tests/simulator/test_sdk_retries.py::test_turns_of_a_dead_router_are_appended_and_billed_only_for_their_retries`
