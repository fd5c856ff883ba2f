# K920: One slow cancel restarts a healthy engine, and failed five tests

**Issue:** An engine that is unusually slow to cancel in a power cut is suspended, and must load its model again

**Details:** If an engine takes much longer than usual to drop a stream during a power cut, the watchdog suspends it, and it loads its model again when the power returns.

**Status:** partly fixed

**Rank:** 3

**Found by:** five vLLM failures in `tests/engines/test_real_homes.py`, on busy cores.

**Cause:** The agent cancels a stream 1.5 times the longest of its last 16 stop times before the lease ends, and at least 0.1 s. On busy cores, vLLM's CPU build took 0.07 to 0.29 s in 14 cuts.
After only a quick sample, a slow stop overruns the lease, and P3 requires the suspension. That failed the test of a clean cut, which then left its request running.
A moved request runs to its end, so the next test counted two calls and left its own too. Both slots were then taken, and the last three tests got 429.

**Fix:** The test always cancels its request. With the engine delayed by 0.3 s at the cancel, the old file failed exactly those five tests, and the new one fails only the first. That one needs idle cores.

**Test:** The expected failure `tests/node/test_unseen_work.py::test_engine_that_is_once_slow_to_cancel_is_not_suspended`

**Failed attempts:** A prototype always allowed 0.5 s, the most that the notice leaves. In five simulations with repeated cuts, that cut 84 streams instead of 72, and it moves only the threshold. P3 requires the suspension of any engine that overruns the lease, whatever the allowance.
