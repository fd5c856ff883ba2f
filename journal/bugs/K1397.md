# K1397: replacing a replica pauses writes again

**Status:** open

**Rank:** 3

**Issue:** `push --restart` for a replica with a new name stops the journal's writes while the first other replica restarts

**Workaround:** Do it at a quiet time

**Found by:** an independent model-run test of release 0.9.0

**Cause:** A supervisor reads `replicas` only at its start, so the replacement joins only after one of the two voters has restarted.

**Test:** `tests/operations/test_installer.py`

**Failed attempts:** None.
