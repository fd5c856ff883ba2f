# K277: Abandoned calls that did not overlap count as one slot

**Status:** open

**Found by:** an independent model-run test

**Symptom:** An engine without a gauge kept computing after three successive cancels, and all three outlived a cut to one slot. It needs `watts_per_slot`. A cut that covers no slot still suspends the engine.

**Cause:** The fix of [K54](K54.md) records the peak of concurrent calls, and the watchdog takes the larger of that and the live calls, not their sum.

**Fix:** None.

**Test:** `tests/known_issues/test_homes.py`

**Cost:** None.

**Failed attempts:** None was run. Nothing lowers a sum without a gauge, so a few ordinary cancels would disable a GPU under any partial budget. The agent's own cancels, for overtaking and preemption, would also block the accepted request that they make room for. Admission must allow for both first.
