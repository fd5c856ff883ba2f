# K69: The black-box check has gaps, and its last run did not pass

**Status:** partly fixed

**Found by:** the project's records

**Symptom:** `crashes` had failed and `forwarding-random` was inconclusive. Audits, hostile homes, real engines, the 1 hour limit, format 1, `--lost` and link delay have no scenario.

**Cause:** [K23](K23.md), and busy cores.

**Fix:** `crashes` passes with seed 11. [K76](K76.md) lists the other runs. `forwarding-random` was not among them, and no scenario was added.

**Test:** `scripts/check-promises crashes`

**Cost:** None.

**Failed attempts:** None.
