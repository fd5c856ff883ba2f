# K1920: An agent took an engine without chunked prefill for one with it

**Status:** fixed

**Found by:** reading the agent's path for a token, then a run with `prefill_chunk_tokens = 0`

**Symptom:** All 25 GPUs of a run had a finite estimate of the time between tokens during a prefill (median 12 ms), although their engines paused every stream.

**Cause:** A flush during a prefill reads tokens that were generated before it. A later flush can read tokens from after its end, before the agent has read the prefill's first token. Either looked like decoding during the prefill.

**Fix:** The text of one read is one output, and outputs within 1 ms prove nothing. The first estimate needs three reads of one stream during one prefill, of which the middle one can have neither cause.

**Test:** `tests/node/test_learning.py::test_outputs_of_one_read_do_not_show_a_chunked_prefill` and `test_late_read_after_a_prefills_end_does_not_show_a_chunked_prefill`

**Cost:** An engine with chunked prefill is recognized one read later. Until then the agent overestimates how long a prefill pauses streams.

**Failed attempts:** Joining one read's text alone left 8 of 25 GPUs with a finite estimate. That run was not repeated with the third read.
