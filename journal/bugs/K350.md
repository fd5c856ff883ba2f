# K350: In an overload, a home that had failed its examination kept serving

**Issue:** A GPU whose slots all stay taken gets no canaries, so its wrong answers are found late

**Workaround:** Keep spare capacity

**Details:** A canary waits ahead of new work, but preempts no request. A failed GPU is withheld on every router, and quarantined once another home has a slot for canaries.

**Status:** partly fixed

**Rank:** 2

**Found by:** an independent model-run test

**Symptom:** With one slot per home and six times the capacity, 3 of 7 runs had no quarantine after three minutes, despite 33 to 60 failed canaries.

**Cause:** A canary that finds no free slot is inconclusive. That discarded the examined GPU's failures so far, and busy control homes left a failed GPU serving.

**Fix:** An examination with a negative score goes on past such a canary. With busy controls, the examining router withholds the failed GPU, and its next canaries wait for slots ([K380](K380.md)). It also tells the routers of its metro and of the neighbours, which withhold the GPU until it passes their own examination.

**Open:** A GPU whose slots stay taken is not examined until a canary finds one free. The part of rank 1, that other routers kept using a failed GPU, is fixed.

**Test:** `tests/simulator/test_audits.py::test_every_router_withholds_a_bad_home_while_the_other_homes_have_no_free_slot`, and the expected failure in `tests/simulator/test_audits.py::test_bad_home_is_quarantined_while_slots_stay_taken`

**Cost:** See K380.

**Failed attempts:** Waiting until the router's view shows a free slot. That view is up to 5 s old, so each canary waited 5 s, and the busy homes still got none. Counting busy controls like missing ones caused K380.
