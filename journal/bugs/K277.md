# K277: Abandoned calls that did not overlap count as one slot

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** An engine without a gauge kept computing after three successive cancels, and all three outlived a cut to one slot. It needs `watts_per_slot`. A cut that covers no slot still suspends the engine.

**Cause:** The fix of [K54](K54.md) recorded the peak of concurrent calls, and the watchdog took the larger of that and the live calls, not their sum.

**Fix:** Each unverified cancel counts once, in addition to the live calls, up to `slots`, which is the GPU's full power. Admission, the reclaim and the watchdog use the same sum. Under a partial budget, the agent neither overtakes a prefill on such an engine nor offers its flex slots, because the cancel would free no power. A call that the engine refused does not count. Ollama is an exception ([K283](K283.md)).

**Test:** `tests/node/test_unseen_work.py`, in virtual time. The rule on overtaking has no test.

**Cost:** After `slots` cancels, a server without a gauge gets no work under a partial budget until it restarts, even if it obeyed them.

**Failed attempts:** None.
