# K2402: A home was not paid for a stream that was cancelled during its adoption

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test

**Symptom:** Twenty streams were cancelled just after their owner's kill, on a link with a round trip of 300 ms. 3,290 tokens were billed and 1,089 paid, and the prompts were billed by their estimates.

**Cause:** Pay is counted from the text, which an adopter gets with the home's replay. Only the cancel of a stored response waited for that.

**Fix:** Every cancel and delete waits for the replay, for up to 1 s.

**Cost:** Such a call takes a round trip to the home longer. A home that does not answer the adopter in that second is still not paid.

**Test:** `tests/simulator/test_references.py::test_home_is_paid_for_a_stream_that_is_stopped_during_its_adoption`
