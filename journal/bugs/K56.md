# K56: The fleet's first tokens miss 800 ms at p99

**Issue:** First tokens miss 800 ms at p99 in conversations, and during some faults

**Status:** open

**Rank:** 3

**Found by:** the project's records

**Symptom:** At 9,000 requests/s with power losses, [99.17% of the streams were clean, against a goal of 99.5%](../../docs/fleet.md#results).

**Cause:** Mostly the search for a long prompt, on machines that stall. The served streams' p99 was 771 ms. See [the fleet's run](../fleet-after-fixes.md#what-stands-in-the-way).

**Fix:** None.

**Test:** The expected failure `tests/simulator/test_speed_goals.py::test_long_prompts_start_within_800_ms` shows the main cause. The figure itself needs the fleet's benchmark.

**Failed attempts:** [Partitions of the homes](../home-partitions.md) shortened the search, but not enough.
