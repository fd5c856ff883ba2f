# K1274: A stream that a paused router broke was billed as a cancel

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** After a pause of 50 s, a client that was still reading got `request_cancelled` and paid for 10,000 prompt tokens.

**Cause:** The adopter saw no reader, and the resumed router sent a receipt for the broken stream.

**Fix:** A stream that ends with that cancel while its client is connected counts as broken, and is free.

**Test:** `tests/simulator/test_complete_sums.py::test_stream_that_a_pause_of_its_router_breaks_is_free`
