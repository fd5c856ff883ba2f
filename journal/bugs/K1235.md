# K1235: A lost reply restored a deleted item

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** An item that another client had deleted returned with the same ID.

**Cause:** A change recognized its own earlier write only by the items.

**Fix:** The document records the ID of each addition and of each change of its metadata.

**Test:** `AddItem` in `tests/sweep/test_operations.py`
