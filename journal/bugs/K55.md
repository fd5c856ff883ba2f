# K55: A moved generation restarts

**Issue:** A moved generation restarts

**Status:** open, as a [limit](../../README.md#limits) of the design

**Rank:** limit

**Found by:** the project's records

**Why it remains:** Two GPUs do not produce the same tokens, even with one seed, and an engine's sampler and grammar state cannot be exported.
Continuing from the streamed text would join the output of two attempts, which the second promise forbids.

**Expected failure:** `tests/simulator/test_cut_streams.py::test_stream_completes_in_one_response`

**Failed attempts:** None was built; this is an argument, not a measurement.
