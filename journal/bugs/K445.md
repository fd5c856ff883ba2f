# K445: After a rolling restart, a tenant with a flex backlog gets 503

**Status:** open

**Found by:** an independent model-run test. The fix of [K392](K392.md) caused it.

**Symptom:** With a backlog of 59% of the quota, one of three routers refused that tenant's interactive requests. At 48% it did not.

**Cause:** Adopted prompts count against one router's part of the free space.

**Fix:** Not attempted. The fix of K392 stays, since that bug refused other tenants.

**Test:** The expected failure in `tests/known_issues/test_false_refusals.py`

**Cost:** None.

**Failed attempts:** None.
