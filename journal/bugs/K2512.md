# K2512: A turn completed for an entry whose machine had failed

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of the fix of [K2395](K2395.md)

**Symptom:** With forwarding, an entry froze during blocking turns without keys. Those that ended within 4 s were appended, and then again for the SDK's retry.

**Cause:** The owner took the entry's open call for a waiting client, until its link timed out.

**Fix:** Before it commits such a turn, the owner has the entry acknowledge a message of that call.

**Test:** `tests/simulator/test_sdk_retries.py::test_turn_does_not_complete_for_a_silent_entry`

**Cost:** One round trip between the metros at the end of each forwarded, blocking turn without a key.
