# K1084: A write that was delayed for two minutes could run a repeat unseen

**Status:** fixed

**Rank:** 2

**Found by:** seed 4627 of `simulate-faults` at commit 3f50c837, as `P1 key_used_twice`

**Cause:** A repeat that took its key to be new sent its creation twice. The first copy failed on the first request's claim, and the client got that request.
The claim was then archived, so the delayed copy's condition held again. Its record had no owner, and was adopted and run.

**Fix:** Such a creation requires the [epoch](../write-epochs.md) in which its router looked for the key. That read can miss only a claim that is newer than the epoch, and a claim is archived only after all older epochs have ended.

**Test:** `tests/simulator/test_late_writes.py::test_late_creation_of_a_repeat_does_not_run_once_the_claim_is_archived`

**Cost:** A sweep that deletes claims reads the epochs first.
