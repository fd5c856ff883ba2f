# K1608: other metros cannot forward a renamed metro's earlier IDs

**Status:** fixed

**Rank:** 2

**Found by:** the fix of [K1392](K1392.md)

**Cause:** Only the metro's own objects list its earlier names.

**Test:** `tests/simulator/test_renamed_metro.py::test_another_metro_forwards_an_earlier_id`

**Fix:** For an ID whose metro has no address, a router asks the other metros for their earlier names, and keeps the answers. It gives 503 while one has not answered, or if two claim the name. [K2384](K2384.md) covers earlier idempotency keys.

**Cost:** Such an ID gives 503 instead of 404 until every metro has answered once, which one of release 0.9.0 does not. A stolen router can claim a removed metro's name, and answer for its IDs ([K810](K810.md)).
