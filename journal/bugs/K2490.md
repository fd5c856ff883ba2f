# K2490: A cancel or a reference completed an answer that nobody would read

**Status:** fixed

**Rank:** 2

**Found by:** a review of an unreleased fix

**Symptom:** In a simulation, a closed stream whose generation had ended was cancelled, or named by an `item_reference`. It completed, and its unread part held the spend limit until it expired.

**Cause:** Any call with its ID ended the wait for a reader that [K1014](K1014.md) added.

**Fix:** Only a fetch or a resume does. Other calls treat the request as running.

**Test:** `tests/simulator/test_spend_conservation.py::test_call_that_reads_no_answer_does_not_complete_it`
