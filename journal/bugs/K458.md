# K458: On a slow journal, idle GPUs rejected waiting work

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K26](K26.md) had missed it.

**Symptom:** With fsyncs of 0.6 s, an idle GPU started 2 or 3 of 30 flex requests in 64 s, and 4 of 28 moved ones.

**Cause:** A grant waits for a commit, which outlasted the hold of 1 s. The next waiter then held the slot, so the node rejected the grant, and that hold expired in turn. Each rejection also doubled the home's penalty.

**Fix:** A late grant of moved or flex work displaces later holds of the same kind. The rejection of a late grant costs the home nothing.

**Test:** `tests/simulator/test_waiting_work.py::test_commit_that_outlasts_the_hold_starts_waiting_work`

**Cost:** The displaced request wastes two commits. A home of 0.7.0 still rejects such grants.

**Failed attempts:** By reasoning only: longer holds would need a bound on the commit's duration, and homes limit them to 2 s.
