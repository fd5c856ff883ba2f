# K286: A flex request that two crashes have hit is preempted by every interactive request

**Issue:** A flex request that two engine crashes have hit can restart three times beside free slots

**Workaround:** Allow for that in its deadline

**Details:** A flex request that two engine crashes have hit restarts up to three times for other work beside free slots.

**Status:** partly fixed. The request completes, but its first three preemptions remain, and release 0.7.0 had none.
That is an expected failure in `tests/node/test_suspects.py::test_flex_request_that_two_crashes_hit_is_not_preempted_beside_free_slots`.

**Rank:** 2

**Found by:** an independent model-run test

**Symptom:** On one home with 11 free slots, it restarted 13 times in 60 s. Release 0.7.0 completed it, and so does a fleet with an idle GPU.

**Cause:** As in [K281](K281.md). An isolated flex request gives way instead of refusing other work.

**Fix:** After three preemptions, the router grants it as a suspect that excludes only other suspects. It then shares its GPU as any flex request does. An adopter now counts the preemptions in the record, so they do not repeat (`tests/router/test_crash_evidence.py`), and crashes that another request is proven to have caused no longer count.

**Test:** `tests/simulator/test_crash_isolation.py::test_flex_request_that_two_crashes_hit_completes_beside_interactive_work`.

**Cost:** It still restarts three times. A third crash then fails it, even if another request caused that.

**Failed attempts:** A prototype never isolated flex work, as release 0.7.0. It passed the expected failure. A crashing request of another tenant then failed the valid flex request with the final `engine_crashed`. With isolation, that request was preempted once and completed. A restart of flex work costs less than a wrong final error.
