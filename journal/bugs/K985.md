# K985: Streams that were closed early could cause a final spend refusal far below the limit

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Many closed streams gave `x-should-retry: false` at 6% of the limit.

**Cause:** The estimate counts the generated tokens, and learns of a smaller bill only from the usage log. The refusal was final by that estimate.

**Fix:** Only billed costs make a refusal final. For about a minute, closed streams can still cause retryable ones. Counting only their received tokens was rejected, because a later fetch bills the rest, and the limit would then bound nothing.

**Cost:** At a limit that is really reached, refusals are retryable for about 4 s.

**Test:** `test_closed_streams_cause_no_final_refusal_below_the_spend_limit`
