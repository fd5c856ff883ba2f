# K1995: Homes that returned after a flex backlog began did not speed up a batch

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of the fix of [K1968](K1968.md)

**Symptom:** 1 of 200 lines was done after 18 s. The control finished in 2 s.

**Cause:** A waiting request was classified once, at its admission, as one that every GPU can run. The batch's lines then waited behind it for 15 s each.

**Fix:** Waiting requests are counted by size and capabilities, and compared with the current GPUs.

**Test:** `tests/batches/test_progress.py::test_flex_requests_that_wait_for_one_gpu_do_not_hold_back_a_batch`
