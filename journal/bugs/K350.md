# K350: In an overload, a home that had failed its examination kept serving

**Status:** partly fixed

**Found by:** an independent model-run test

**Symptom:** With one slot per home and six times the capacity, 3 of 7 runs had no quarantine after three minutes, despite 33 to 60 failed canaries.

**Cause:** A canary that finds no free slot is inconclusive. That discarded the examined GPU's failures so far, and busy control homes left a failed GPU serving.

**Fix:** An examination with a negative score goes on past such a canary. Busy controls count like missing ones: one home is quarantined if a GPU has passed the entry before and no control has failed, and any other is withheld by the examining router.

**Open:** A GPU whose slots stay taken is not examined until a canary finds one free.

**Test:** `tests/simulator/test_audits.py::test_bad_home_is_quarantined_although_the_other_homes_have_no_free_slot`, which fails without either change, and the expected failure in `tests/known_issues/test_busy_audits.py`

**Cost:** If canaries become outdated during an overload, each router can quarantine one honest home.

**Failed attempts:** Waiting until the router's view shows a free slot. That view is up to 5 s old, so each canary waited 5 s, and the busy homes still got none.
