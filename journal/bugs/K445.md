# K445: After a rolling restart, a tenant with a flex backlog gets 503

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K392](K392.md) caused it.

**Symptom:** With a backlog of 59% of the quota, one of three routers refused that tenant's interactive requests. At 48% it did not.

**Cause:** Adopted prompts counted against one router's part of the free space. So did their outcomes, which also stopped the backlog itself.

**Fix:** A router counts the prompts that it has created, or all that it owns divided by the number of routers, whichever is more.
It divides the outcome of an adopted request in the same way.

**Test:** `test_adopter_of_a_flex_backlog_admits_its_tenant` in `tests/simulator/test_journal_shares.py`. The test after it checks that other tenants keep their space.

**Cost:** After an adoption, the routers together count less than the tenant holds. One that kept submitting held 76% of the quota after a rolling restart of three routers,
and 80% after three. Deleting an adopted request's outcome lowers the count by its whole size.

**Failed attempts:** None.
