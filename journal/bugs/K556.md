# K556: A buffered tool call without prior text never leaves its first 32 tokens

**Severity:** availability

**Issue:** On an engine that buffers tool calls, two unrelated crashes fail a valid call, and one crash reserves its GPU for it

**Workaround:** Resubmit the request

**Details:** A tool call that a server other than vLLM and llama-server buffers after at most 32 tokens of text fails with `engine_crashed` at two unrelated crashes, not three. After one crash, its GPU takes no new work until the call ends.

**Status:** open

**Rank:** 2

**Found by:** an independent model-run test, with a mock engine that buffers calls

**Symptom:** Two engines were killed 4 s and 9 s into a valid call, which got the final `engine_crashed`, as on 0.7.0. With streamed output it completed.
After one kill of the only engine, a 25 s call restarted, and another tenant got 429 for all 11 requests in 19 s, beside 11 free slots. Release 0.7.0 refused none.

**Cause:** The token count omits buffered tokens. The fix of [K552](K552.md) applies only beyond 32 tokens, so `RetryHistory._record_crash` still takes two counts of 0 as proof,
and the node's `is_isolated` holds for the whole call.

**Fix:** None. The node would have to count or estimate the buffered tokens.

**Test:** `tests/node/test_suspects.py::test_buffered_call_without_text_survives_crashes_at_two_different_points` and
`test_gpu_takes_new_work_while_a_suspect_buffers_a_long_call`

**Cost:** None.

**Failed attempts:** No fix was attempted.
