# K1920: An agent takes an engine without chunked prefill for one with it

**Status:** partly fixed

**Rank:** 3

**Issue:** An agent that lacks CPU time can wrongly conclude that its engine decodes during prefills. It then underestimates how long a prefill pauses other streams

**Workaround:** Leave each agent spare CPU time, or use an engine with chunked prefill

**Found by:** reading the agent's path for a token, then a run with `prefill_chunk_tokens = 0`

**Cause:** A flush during a prefill reads tokens that were generated before it. They reached the scheduler one by one, microseconds apart, as if the engine decoded that fast during a prefill.
The simulator withholds no output, so it never showed this.

**Fix:** The text of one read is one output, and outputs within 1 ms prove nothing. With the first change alone, 8 of 25 GPUs still had a finite estimate, against all 25 before (median 12 ms).
Both sides shared 4 cores, so the agents were slow. The likely cause of the remainder is a flush between the engine's end of a prefill and the agent's read of its first token. That was not verified, and has no test.

**Test:** `tests/node/test_learning.py::test_outputs_of_one_read_do_not_show_a_chunked_prefill`, `tests/node/test_http_clients.py::test_tokens_of_one_read_are_joined_and_precede_its_later_events`

**Failed attempts:** None. The guess that engines with chunked prefill were affected too was wrong: their median estimate was about 0.11 s before and after.
