# K1608: other metros cannot forward a renamed metro's earlier IDs

**Status:** open

**Rank:** 2

**Issue:** After a metro's renaming, its earlier IDs work only at its own routers

**Workaround:** Call that metro's routers

**Found by:** the fix of [K1392](K1392.md)

**Cause:** Only the metro's own objects list its earlier names. The registry could tell the fleet, but routers of 0.9.0 would refuse a new kind of change.

**Test:** `tests/simulator/test_renamed_metro.py::test_another_metro_forwards_an_earlier_id`

**Failed attempts:** None.
