# K71: Published figures were presented as this release's

**Severity:** checks

**Issue:** The published runs precede these fixes, and used neither a stock SDK at full load nor netem. On real processes, the testbed's checker allows a refusal 0.25 s more than P4 does. No test shows these gaps

**Status:** partly fixed. The claim is corrected, but no run was repeated.

**Found by:** the project's records

**Symptom:** The results and the single fleet run are from before the last fixes of 0.7.0.

**Cause:** The pages said "this release".

**Fix:** docs/results.md and docs/fleet.md name the release, and say that its checker allowed duplicate generations.

**Test:** None: it is a statement in the manual.

**Cost:** None.

**Failed attempts:** None.
