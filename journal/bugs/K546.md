# K546: A router of 0.7.0 does not bill an adopted background response that nobody fetches

**Status:** removed. What remained existed only beside routers of 0.7.0.

**Found by:** an independent model-run test

**Symptom:** A router restarted during an upgrade, and one of 0.7.0 adopted its requests. 53 of 80 background responses had `never_fetched` and no tokens in the usage; 54 with 0.7.0 alone. An upgraded adopter billed 160 of 160.

**Cause:** An adopter of 0.7.0 does not take a background request as acknowledged. [K285](K285.md) had assumed that it does.

**Fix:** A bill is a value of its own, which no fetch, cancel or delete rewrites.

**Cost:** None.

**Failed attempts:** None.
