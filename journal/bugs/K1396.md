# K1396: retiring a journal authority pauses writes three times

**Status:** open

**Rank:** 3

**Issue:** `push --restart` after `rotate-authority retire` of a journal authority stops the journal's writes for 1 to 6 s at each replica

**Workaround:** Do it at a quiet time

**Found by:** an independent model-run test of release 0.9.0

**Cause:** Each restarted replica advances the peer epoch, whose secret a holder of the old authority may know, and the others then restart etcd at once.

**Test:** `tests/journal/test_credentials.py`

**Failed attempts:** None.
