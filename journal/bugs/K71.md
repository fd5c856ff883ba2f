# K71: Published figures were presented as this release's

**Issue:** Most published figures are of one run, shortly before the release, and used neither a stock SDK at full load nor netem

**Status:** partly fixed. The claim is corrected, but no run was repeated.

**Rank:** check

**Found by:** the project's records

**Symptom:** The results and the single fleet run are from before the last fixes of 0.7.0.

**Cause:** The pages said "this release".

**Fix:** docs/results.md and docs/fleet.md name the release, and say that its checker allowed duplicate generations.

**Test:** None: it is a statement in the manual.

**Cost:** None.

**Failed attempts:** None.
