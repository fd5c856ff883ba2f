# K73: The published runs did not use netem

**Issue:** Most published figures are of one run, shortly before the release, and used neither a stock SDK at full load nor netem

**Status:** partly fixed. The claim is corrected, but no run was repeated.

**Rank:** check

**Found by:** the project's records

**Symptom:** The results did not say that a TUN delay line shaped their links.

**Cause:** The kernel lacked netem.

**Fix:** docs/results.md says so, with the p99 of the only comparison.

**Test:** None: it is a statement in the manual.

**Cost:** None.

**Failed attempts:** None.
