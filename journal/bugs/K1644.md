# K1644: A slow object store counted as lost

**Status:** fixed

**Found by:** reading the code for [K1781](K1781.md), before the release

**Symptom:** After one failed call, a router whose store took 0.7 s for each call would have started no batch until the store was faster.

**Cause:** The probe's three calls had 2 s together.

**Fix:** Each has the store's usual timeout.

**Test:** `tests/router/test_store_access.py`
