# K286: A flex request that two crashes have hit is preempted by every interactive request

**Status:** open

**Found by:** an independent model-run test

**Symptom:** On one home with 11 free slots, it restarted 13 times in 60 s. Release 0.7.0 completed it, and so does a fleet with an idle GPU.

**Cause:** As in [K281](K281.md). An isolated flex request gives way instead of refusing other work.

**Fix:** None.

**Test:** `tests/known_issues/test_crashes.py`

**Failed attempts:** None.
