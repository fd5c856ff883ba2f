# K175: Homes of a revoked issuer backed off from a router without a registry

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** After a journal outage, homes that a revoked machine had properly enrolled linked up to a minute late.

**Cause:** An unread registry has no fingerprints, so the router refused them, and a refused home dials less often.

**Fix:** Until its registry is verified, a router keeps such a link and gives no home any work. It then checks every link that opened meanwhile.

**Test:** `tests/router/test_home_links.py::test_links_wait_without_work_until_the_registry_decides`.

**Cost:** A forged certificate holds an idle link until then.

**Failed attempts:** Closing the link in another way was rejected: a home of any release takes a close before `Welcome` for a refusal.
