# K1800: the stop count refused a bucket that had lost everything

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** The documented repair, a new `identity` and `registry restore`, failed for good.

**Cause:** The fix of [K1385](K1385.md) took the absent count for an outdated copy's.

**Fix:** A store without the metro's ledger and log gets the journal's count. For any other, the error says how to accept the loss.

**Test:** `tests/objects/test_identity.py::test_emptied_store_is_used_once_its_identity_is_created_again`

**Cost:** A copy that has the identity, but nothing of that ledger and log, is accepted too.
