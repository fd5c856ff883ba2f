# K2364: A retry runs its turn again if it is late, or another call came between

**Status:** open

**Rank:** 2

**Issue:** If a router fails during a turn without a key, the SDK's retry appends it again if it arrives over 8 s after the turn's end, or after another call has added or read items

**Workaround:** Send an `Idempotency-Key`

**Found by:** an independent model-run test of the fix of [K1740](K1740.md)

**Cause:** No fix can exist. The routers get the same calls if the client gives up, adds the item itself, and makes an equal call whose first try fails. That call must not get an answer from before the item.
A late retry looks like that of a later equal call, after the first has got an error with its ID ([K2360](K2360.md)).

**Test:** `tests/simulator/test_sdk_retries.py::test_retry_gets_its_turn_after_another_call_has_added_an_item`

**Failed attempts:** An earlier version ignored later items, and gave new calls old answers ([K1740](K1740.md)).
