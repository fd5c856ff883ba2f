# K57: Conversations miss 800 ms at p99

**Issue:** First tokens miss 800 ms at p99 in conversations, and during some faults

**Status:** open

**Rank:** 3

**Found by:** the project's records

**Symptom:** [67% of the streams in conversations](../earlier-results.md#conversations) are clean, and 60% [on llama-server](../earlier-results.md#cache-size-and-engine). Single requests on it meet the target: the earlier miss came from a host cache that homes have turned off.

**Cause:** In conversations, 28% of the prompts are too long for any of the GPUs to start in time, so no router can reach the goal with one GPU for each request.
Of 2,157 simulated streams on 80 homes, 66.8% were clean and 28.4% had over 6,000 new tokens. 2.1% were follow-ups that missed their cache, 1.9% had a prefill of over 0.65 s on the GPU that they got, and 0.8% waited.

**Fix:** None.

**Test:** The expected failure `tests/simulator/test_speed_goals.py::test_conversations_start_within_800_ms`

**Failed attempts:** Two prototypes ran in that simulation, on one seed. Three times the price for blocking a GPU's follow-ups gave 67.5% clean, and the same misses of the cache.
Keeping prompts of over 8,000 new tokens off the fastest GPUs gave 66.9%. Neither was kept: one seed does not justify a new weight, and the feasible share is 72.3%.
