# K57: Conversations miss 800 ms at p99

**Issue:** First tokens miss 800 ms at p99 in conversations, and during some faults

**Status:** open

**Rank:** 3

**Found by:** the project's records

**Symptom:** [67% of the streams in conversations](../earlier-results.md#conversations) are clean, and 60% [on llama-server](../earlier-results.md#cache-size-and-engine). Single requests on it meet the target: the earlier miss came from a host cache that homes have turned off.

**Cause:** In conversations, 28% of the prompts are too long for any of the GPUs to start in time. The rest was not investigated further.

**Fix:** None.

**Test:** None: it needs a benchmark.

**Failed attempts:** No speed work was tried.
