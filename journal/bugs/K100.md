# K100: A restore in format 1 deleted tenants and keys that routers knew

**Status:** removed. It needed a router that serves from journal format 1.

**Found by:** an independent model-run test

**Symptom:** After a restore of a journal that still had format 1, a tenant created since the backup was gone, and a tenant whose key had been rotated
had no valid key. A used enrolment token could be redeemed again.

**Cause:** Format 1 has no versions, so a router took the stored value as the truth for everything but revocations.

**Fix:** No release deletes a tenant or a key, or makes a token unused, so a router writes those back whenever the store lacks them. If the cluster ID
has changed and the stored revision is lower than its own, it also writes back limits, drains and unused tokens.

**Cost:** Without versions, a router that was paused through the restore can still write an older limit over one that was set just afterwards.

**Failed attempts:** None.
