# K350: In an overload, a home that had failed its examination kept serving

**Severity:** availability

**Issue:** In an overload, a full GPU gets no canaries, so its wrong answers are found late

**Workaround:** Keep spare capacity

**Details:** In an overload, a GPU whose slots stay taken gets no canaries, so its wrong answers are found late. After one router has found them, the others use it until a second home has slots for canaries.

**Status:** partly fixed

**Found by:** an independent model-run test

**Symptom:** With one slot per home and six times the capacity, 3 of 7 runs had no quarantine after three minutes, despite 33 to 60 failed canaries.

**Cause:** A canary that finds no free slot is inconclusive. That discarded the examined GPU's failures so far, and busy control homes left a failed GPU serving.

**Fix:** An examination with a negative score goes on past such a canary. With busy controls, the examining router withholds the failed GPU, and its next canaries wait for slots ([K380](K380.md)).

**Open:** A GPU whose slots stay taken is not examined until a canary finds one free. While no control frees a slot, the other routers still use a failed GPU.

**Test:** `tests/simulator/test_audits.py::test_examining_router_withholds_a_bad_home_while_the_other_homes_have_no_free_slot`, and the expected failure in `tests/simulator/test_audits.py::test_bad_home_is_quarantined_while_slots_stay_taken`

**Cost:** See K380.

**Failed attempts:** Waiting until the router's view shows a free slot. That view is up to 5 s old, so each canary waited 5 s, and the busy homes still got none. Counting busy controls like missing ones caused K380.
