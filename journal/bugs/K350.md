# K350: In an overload, a home that failed canaries kept serving

**Status:** partly fixed

**Rank:** 2

**Issue:** A GPU gets no canary while streams hold all of its slots, so its wrong answers are found only after one has ended

**Workaround:** Keep spare capacity

**Found by:** an independent model-run test

**Symptom:** With one slot per home and six times the capacity, 3 of 7 runs had no quarantine after three minutes, despite 33 to 60 failed canaries.

**Cause:** A canary that found no free slot was inconclusive, which discarded the GPU's failures so far. Busy control homes left a failed GPU serving. Customers' requests took the slot between two canaries of an examination.

**Fix:** An overdue canary waits for a slot ahead of new work, and an examination with a negative score goes on past a busy one. From its second failed canary, a busy GPU is withheld on every router of its metro and of the neighbours, until it passes that router's examination. A failed GPU stays withheld while its controls are busy ([K380](K380.md)).

On three homes with one slot and requests of 20 s, a home that turned bad got 5, 2, 6 and 4 further requests before this step, and 2, 2, 3 and 1 after it. Its quarantine took 53 to 133 s, and now 32 to 74 s.

**Why it remains:** A canary beside those streams would exceed the GPU's slots, against P3, and one in place of a stream would cut a customer's answer for a routine check. The same holds for the control homes, whose pass a quarantine needs ([K380](K380.md)). Such a GPU starts no request meanwhile either.

**Test:** `tests/simulator/test_audits.py::test_every_router_withholds_a_bad_home_while_the_other_homes_have_no_free_slot` and `test_bad_home_whose_slot_is_always_taken_gets_few_further_requests`. The expected failure `test_bad_home_is_quarantined_while_slots_stay_taken` shows the open part.

**Cost:** An honest, busy GPU that fails two canaries by rounding, about one examination in 50, takes no new work for a few seconds. See also K380.

**Failed attempts:** Waiting until the router's view shows a free slot. That view is up to 5 s old, so each canary waited 5 s, and the busy homes still got none. Counting busy controls like missing ones caused K380.

For the remainder, a prototype kept one slot of each GPU from customers. With four slots, all three routers then quarantined the bad home within 70 s, against none. But the fleet ran at most 12 streams instead of 16, and homes with one slot, as every Ollama has, completed no request at all.
