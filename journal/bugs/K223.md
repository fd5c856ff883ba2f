# K223: Outdated canaries quarantined homes that got power one at a time

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Each home failed while fewer than two others could be examined, and a quarantined home is no control for the next.

**Cause:** Without controls, the home was presumed to be at fault.

**Fix:** Without controls, one home is quarantined only if a GPU has passed this entry before. Any other is withheld and examined again, with the
alert `AuditsImpaired`, until three homes show that the entry is wrong.

**Test:** `tests/simulator/test_audits.py::test_wrong_canaries_quarantine_no_home_that_gets_power_before_the_others`

**Cost:** None measured.

**Failed attempts:** None.
