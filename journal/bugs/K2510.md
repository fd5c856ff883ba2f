# K2510: A cancel or a late stream billed output that no spend check had seen

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** Six long background responses were cancelled, deleted or streamed after 25 s. 75 cents were billed under a limit of 20, and likewise for resumed keyed streams.

**Cause:** Output without an open stream counts in no known cost, and only a completion asked the coordinator ([K1269](K1269.md)).

**Fix:** An outcome that bills ordered tokens asks too, and so does a stream before it gets the output so far. The same runs are billed 25 to 30 cents.

**Cost:** At a reached limit, such a request ends with the limit's code instead of `request_cancelled`, and is free. Near a limit, a resume waits one round trip to the coordinator.

**Test:** `tests/simulator/test_spend_conservation.py::test_cancels_and_late_streams_stay_within_the_limit`
