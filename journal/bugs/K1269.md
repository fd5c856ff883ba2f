# K1269: Long answers exceed a spend limit

**Status:** partly fixed

**Rank:** 2

**Issue:** Open streams without a low `max_tokens` can exceed a spend limit by their last 2 s of output, and by the part of their prompts that an estimate misses

**Workaround:** Set `max_tokens` to 4,096 or less in every request

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** 38.4 cents were billed under a limit of 5.

**Cause:** A request reserved 256 output tokens, whatever it produced.

**Fix:** A request reserves further output while it runs. Once one has done that, any request fails with the limit's code if the known costs reach the limit without it: an open stream at once, and any other before its commit. That includes batches' lines, conversations' turns, and requests within their reservations. See [spend-limits.md](../spend-limits.md).

**Why it remains:** A router learns of the others' output by a report and its reply, and tokens flow meanwhile. An earlier stop would rest on a prediction, and end streams that would have finished below the limit. Twenty streams exceeded a limit of 200 cents by 18.

**Test:** `tests/simulator/test_spend_conservation.py::test_answers_that_end_after_the_limit_is_reached_fail`, `tests/simulator/test_spend_conservation.py::test_long_lines_of_a_batch_stay_within_the_limit`, `tests/simulator/test_spend_conservation.py::test_streams_with_output_after_a_tool_call_use_the_limit`, `tests/simulator/test_spend_conservation.py::test_long_answers_without_max_tokens_stay_within_the_limit`, `tests/simulator/test_spend_conservation.py::test_burst_of_long_answers_is_stopped_near_the_limit`, `tests/simulator/test_spend_conservation.py::test_reserved_answers_that_outlast_long_ones_stay_within_the_limit`, and `test_many_streams_exceed_the_limit_by_at_most_one_request_for_each_metro` for the open part

**Cost:** Unless every request has a `max_tokens` of 4,096 or less, one can fail at the limit.

**Failed attempts:** Reserving the whole context refused tenants at 0.04% of their limits ([K1720](K1720.md), [K1723](K1723.md)). Six times the output so far billed a burst 190% of the limit, and caused [K1823](K1823.md). Stopping requests once the reservations reach the limit caused [K1990](K1990.md). Stopping requests without a stream caused [K1994](K1994.md), and was undone. Withholding committed answers was an exception to P2, and left out lines, turns and streams after a tool call.
