# K1376: keys ran twice after a change of weights during an upgrade

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** 17 of 29 keys that 0.8.0 completed under the later table ran and were billed again.

**Cause:** Only the first migrated metro's table became the keys' voters.

**Fix:** Each migration adds the tables that the fleet lacks. All sets get new versions, so a router with the earlier ones gets no vote.

**Test:** `tests/migrations/test_claims.py`
