# K2576: A finished answer stayed in progress while its client tried to continue it

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** Under a small spend limit, each turn with the `previous_response_id` of a closed stream got 400, although its generation had ended.

**Cause:** After [K2490](K2490.md), that read restarted the wait for a reader, and did not end it.

**Fix:** A turn fetches an unfinished parent, which completes it. The 400 for a parent that really runs comes 0.2 s later.

**Test:** `tests/simulator/test_spend_conservation.py::test_answer_that_awaits_its_reader_can_be_continued`
