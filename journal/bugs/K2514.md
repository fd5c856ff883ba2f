# K2514: What closed streams had delivered counted in no known cost

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** Six responses were each streamed for a moment. 88 cents were billed under a limit of 20.

**Cause:** An owner reported only the requests with an open stream, although a closed one is billed for what it has received.

**Fix:** It reports each request's relayed output, which also stays counted when the coordinator refuses the rest. The same run is billed 31 cents.

**Test:** `tests/simulator/test_spend_conservation.py::test_output_that_closed_streams_have_delivered_counts_against_the_limit`
