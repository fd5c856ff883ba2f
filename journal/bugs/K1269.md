# K1269: Long answers exceed a spend limit

**Status:** partly fixed

**Rank:** 1

**Issue:** Beside long answers without a low `max_tokens`, running requests can exceed a spend limit by their reservations

**Workaround:** Set `max_tokens` to 4,096 or less in every request

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** 38.4 cents were billed under a limit of 5.

**Cause:** A request reserved 256 output tokens, whatever it produced.

**Fix:** A request reserves further output while it runs. A stream fails with the limit's code if the bills and the real output of other long answers reach the limit. An answer without a stream runs to its end, and then fails with that code if the limit is reached. That includes batches' lines and conversations' turns. See [spend-limits.md](../spend-limits.md).

**Why it remains:** A reservation may never be used, so it must not stop a request. Long answers can therefore use the part of the limit that other running requests have reserved, and those then still run to their end.

**Test:** `tests/simulator/test_spend_conservation.py::test_answers_that_end_after_the_limit_is_reached_fail`, `tests/simulator/test_spend_conservation.py::test_long_lines_of_a_batch_stay_within_the_limit`, `tests/simulator/test_spend_conservation.py::test_streams_with_output_after_a_tool_call_use_the_limit`, `tests/simulator/test_spend_conservation.py::test_long_answers_without_max_tokens_stay_within_the_limit`, `tests/simulator/test_spend_conservation.py::test_burst_of_long_answers_is_stopped_near_the_limit`, `tests/simulator/test_spend_conservation.py::test_long_answers_beside_reserved_ones_stay_within_the_limit`

**Cost:** Without a `max_tokens` of 4,096 or less, a request can fail at the limit.

**Failed attempts:** Reserving the whole context refused tenants at 0.04% of their limits ([K1720](K1720.md), [K1723](K1723.md)). Six times the output so far billed a burst 190% of the limit, and caused [K1823](K1823.md). Stopping requests once the reservations reach the limit caused [K1990](K1990.md). Stopping requests without a stream caused [K1994](K1994.md), and was undone. Withholding committed answers was an exception to P2, and left out lines, turns and streams after a tool call.
