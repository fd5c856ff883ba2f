# K546: A router of 0.7.0 does not bill an adopted background response that nobody fetches

**Severity:** minor

**Issue:** During an upgrade, a router of 0.7.0 that adopts a background response bills it only if it is fetched. No test shows it

**Workaround:** Let such responses finish before a router's restart, and watch for `never_fetched` in the usage

**Status:** open

**Found by:** an independent model-run test

**Symptom:** A router restarted during an upgrade, and one of 0.7.0 adopted its requests. 53 of 80 background responses had `never_fetched` and no tokens in the usage; 54 with 0.7.0 alone. An upgraded adopter billed 160 of 160.

**Cause:** An adopter of 0.7.0 does not take a background request as acknowledged. [K285](K285.md) had assumed that it does.

**Fix:** None, because the fault is in the router of 0.7.0. It ends with the upgrade.

**Test:** None, because it needs that release. The test of [K285](K285.md) covers an upgraded adopter.

**Cost:** None.

**Failed attempts:** None.
