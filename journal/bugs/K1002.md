# K1002: A tenant's usage query could stall the first router of each metro

**Status:** fixed

**Found by:** an independent model-run review

**Symptom:** Two queries summed 28,000 rows in one iteration of the event loop. The bound was 1.3 million, at about 5 µs each.

**Cause:** Each of the 16 concurrent ranges of 4 queries summed a whole chunk and then paused by itself, so the pauses overlapped and limited nothing.

**Fix:** Queries take turns by chunk, and pause after 500 rows. [K1006](K1006.md) has what remains.

**Test:** `tests/archive/test_meter.py::test_concurrent_queries_sum_few_rows_in_one_iteration_of_the_loop`
