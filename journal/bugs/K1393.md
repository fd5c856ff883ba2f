# K1393: a backup from before a root's rotation never served

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** After the restore, every call got 503.

**Cause:** The restored log trusted only the retired root, which had not signed the newest trust list.

**Fix:** `retire` first lets the old root sign a list with its successor. Every later list carries those, and routers append them in order.

**Test:** `tests/registry/test_trust.py`

**Cost:** A rotation that 0.9.0 has finished has no such list, so earlier backups stay unusable.
