# K1083: a fleet whose routers lack CPU time answers keyed calls late

**Issue:** In the first second of an overload of a fleet's routers, many keyed calls get 503 after 0.8 s instead of 429

**Workaround:** Give routers cores of their own. Retry with the same key

**Status:** partly fixed

**Rank:** 3

**Found by:** [the runs at full size](../fleet-faults.md), whose checker reported these as violations of P4

**Cause:** An entry gives up a call after 0.8 s. An owner that admits more than its core can handle misses that time.
Its limit stayed at the floor of 32 requests until the loop lagged by 60 ms, and a keyed request's search, commit and votes already take over 0.8 s at about 45 ms.

**Fix:** On a core that is over 85% busy, the floors fall from a lag of 25 ms on. In three simulated metros at three times the peak, 6 to 8 of 272 keyed calls a second timed out before, and now none.
[The whole fleet](../fleet-after-fixes.md#the-whole-fleet) still had 161 late starts and 122 duplicate generations above its peak. A repeat now gets its 503 within 3.5 s, and a marked retry no longer prefills before its vote ([K1964](K1964.md)).

Still open: the limit follows the lag, which appears only after the admissions that cause it. The test loses 32 to 55 of the 160 calls of second 1.

**Failed attempts:** [Counting the votes](../slow-voters.md) alone cut the keyed timeouts of a simulated overload from 35% to 12%. A decay of the floors that was less than half as fast left 56 to 68 in that second, and up to 8 in the next.

**Test:** `tests/simulator/test_saturation.py::test_saturated_owners_refuse_keyed_calls_before_their_entry_gives_up`, and the expected failure `test_no_entry_gives_up_a_keyed_call_as_an_overload_begins` beside it
