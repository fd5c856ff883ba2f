# K1375: a restored directory revived a replaced admin token

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** After a restore of `authority/` and `generated/`, a leaked token worked again.

**Cause:** Nothing recorded that a token had been removed.

**Fix:** `generate` revokes a removed token in the trust list, under a prefix of its hash. Machines refuse a bundle that lacks a revocation, the admin port and the registry refuse the token, and `generate` replaces it.

**Test:** `tests/operations/test_fleet_file.py`, `tests/registry/test_trust.py`

**Cost:** Each removed token takes one of the trust list's 10,000 entries.

**Failed attempts:** A rule that a token which leaves the signer list never returns would have invalidated entries of existing logs at their next replay.
