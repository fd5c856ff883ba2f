# K1043: A search can start another round although every GPU is full

**Issue:** On a full fleet of two homes, a 429 can take one round of about 70 ms longer than necessary

**Status:** open

**Rank:** 3

**Found by:** `tests/simulator/test_placement.py::test_burst_fills_the_unreserved_slots_although_a_lagging_router_keeps_its_holds`, after an unrelated change had shifted its random draws

**Symptom:** A router that was paused for 0.2 s refused two requests after 0.416 s, against the test's limit of 0.4 s. The other 39 of 40 cases, over 20 seeds, took 0.25 to 0.395 s. All are within the promised 0.8 s.

**Cause:** In its second round, both GPUs declined with all their unreserved slots granted. The search still ran its third round, in which a stream might have ended.

**Expected failure:** `tests/simulator/test_placement.py::test_no_refusal_of_a_burst_waits_for_a_round_of_full_gpus`. Of 150 seeds, 4 took 0.405 to 0.439 s.

**Failed attempts:** None. An earlier refusal would lose the slots that become free in that round, and that cost was not measured.
