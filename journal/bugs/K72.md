# K72: The failure cases at full load did not use a stock SDK

**Issue:** Most published figures are of one run, shortly before the release, and used neither a stock SDK at full load nor netem

**Status:** partly fixed. The claim is corrected, but no run was repeated.

**Rank:** check

**Found by:** the project's records

**Symptom:** They used the load generator. Ended sessions were not counted when all links were down, and both runs with conversations on several machines were invalid.

**Cause:** The manual did not name the client.

**Fix:** docs/metros.md names it. docs/fleet.md already marks the invalid runs.

**Test:** `scripts/check-promises forwarding-routers` uses the SDK at a low rate, and requires that no session ends. It passed with seed 11.

**Cost:** None.

**Failed attempts:** None.
