# K100: A restore in format 1 deleted tenants and keys that routers knew

**Severity:** wrong

**Issue:** In journal format 1, a router that was paused through a restore can write a tenant's older weight or limit over one that was set after it

**Workaround:** Set it again, or run `hearthline registry upgrade`

**Status:** partly fixed. A paused router can write back an older setting. That is an expected failure in `tests/known_issues/test_registry_changes.py`.

**Found by:** an independent model-run test

**Symptom:** After a restore of a journal that still had format 1, a tenant created since the backup was gone, and a tenant whose key had been rotated
had no valid key. A used enrolment token could be redeemed again.

**Cause:** Format 1 has no versions, so a router took the stored value as the truth for everything but revocations.

**Fix:** No release deletes a tenant or a key, or makes a token unused, so a router writes those back whenever the store lacks them. If the cluster ID
has changed and the stored revision is lower than its own, it also writes back limits, drains and unused tokens.

**Test:** `tests/operations/test_registry_merges.py::test_router_writes_back_its_copy_after_a_restore_in_format_1`.

**Cost:** Without versions, a router that was paused through the restore can still write an older limit over one that was set just afterwards.

**Failed attempts:** None.
