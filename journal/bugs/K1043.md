# K1043: A search can start another round although every GPU is full

**Status:** fixed

**Rank:** 3

**Found by:** `tests/simulator/test_placement.py::test_burst_fills_the_unreserved_slots_although_a_lagging_router_keeps_its_holds`, after an unrelated change had shifted its random draws

**Symptom:** On a full fleet of two homes, a router that was paused for 0.2 s refused two requests after 0.416 s, against the test's limit of 0.4 s.

**Cause:** In its second round, both GPUs declined with all their unreserved slots granted. The search still ran its third round, in which a stream might have ended.

**Fix:** After two rounds, a search ends if every GPU has reported since its start that it is full. Over 250 seeds, no refusal took 0.4 s instead of two, and the same 3,500 requests completed.

**Cost:** A slot that becomes free in the third round goes to the next request.

**Test:** `tests/simulator/test_placement.py::test_no_refusal_of_a_burst_waits_for_a_round_of_full_gpus`
