# K458: On a slow journal, idle GPUs rejected waiting work

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K26](K26.md) had missed it.

**Symptom:** With fsyncs of 0.6 s, an idle GPU started 2 or 3 of 30 flex requests in 64 s, and 4 of 28 moved ones.

**Cause:** A grant waits for a commit, which outlasted the hold of 1 s. The next waiter then held the slot, so the node rejected the grant, and that hold expired in turn. Each rejection also doubled the home's penalty.

**Fix:** A home holds a slot for moved or flex work for three times the delay of that router's latest such grant, if that was in the last minute. It pulls no more such work for a router whose grant is overdue. A late grant displaces later holds of the same kind. The rejection of a late grant costs the home nothing.

**Test:** `tests/simulator/test_waiting_work.py::test_commit_that_outlasts_the_hold_starts_waiting_work`

**Cost:** A displaced request wastes two commits. A GPU starts one flex request for each commit. A router that stalls after a slow grant keeps its holds for up to 35 s. A home of 0.7.0 still rejects such grants.

**Failed attempts:** Displacement alone passed in the simulator, but on real processes it still had 15 rejections for 8 starts. With longer holds too, moved work had 26 before the first delay was known.
