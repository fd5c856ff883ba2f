# K1391: `registry restore` left a forked metro stuck

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** That metro followed no change, and accepted a revoked key.

**Cause:** Nothing ever replaced a copy whose last entry differed from the store's.

**Fix:** The command ends by giving each router the log's position. One that differs rebuilds its copy, its metro's cache and its mirror, relays the fork's revocations to the log, and reports its other changes.

**Test:** `tests/registry/test_repair.py`

**Failed attempts:** A rebuild without the command would make the router with the lost revocation follow the fork.
