# K1248: A step of the wall clock dropped a pending erasure

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With the clock 40 days ahead for 17 s, the text of a deleted request that was not yet indexed stayed.

**Cause:** The erasure of a request that the index lacked was dropped by its wall-clock age alone.

**Fix:** It is dropped only if the journal lacks the request too, and a later lookup still misses it. The wall clock only defers that check.

**Test:** `tests/archive/test_erasure.py::test_wall_clock_drops_no_erasure_of_a_request_that_is_not_indexed`
