# K2171: Forwarded receipts still prolonged a drain

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of the fix for [K1603](K1603.md)

**Symptom:** With 36 receipts for a metro whose journal was paused, an entry's router stayed for the whole outage, and so did the owner's.

**Cause:** Each repeat of a receipt counted as a client's call, and a drain hands its receipts over only once it has none.

**Fix:** Receipts do not count as calls.

**Test:** `tests/simulator/test_pending_receipts.py::test_repeats_of_forwarded_receipts_do_not_prolong_a_drain`
