# K1824: Stopped streams made a later lost reply billable

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of the second fix of [K680](K680.md), which caused it

**Symptom:** After 15 streams had been closed with the stock SDK, a firewall reset one blocking call. The client received nothing, was billed 600 tokens, and its keyed retry got 410.

**Cause:** A close with unread data is a reset, and resets were forgotten only after an hour without one.

**Fix:** An acknowledged reply clears the count. The same test then billed nothing, in one run. Four closes in a row with no acknowledged reply between them are the open part of [K1721](K1721.md).

**Test:** `tests/api/test_acknowledgements.py::test_acknowledged_reply_ends_a_series_of_resets`
