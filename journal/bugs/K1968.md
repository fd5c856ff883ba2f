# K1968: Flex requests that waited for one GPU held back their tenant's batch

**Status:** fixed

**Found by:** an independent model-run test of a change for [K1073](K1073.md), before its release. With 40 long prompts waiting for the only long context, 7 of 200 short lines ran in 50 s beside idle GPUs.

**Cause:** A line waited for up to 15 s while its router's flex queue was full. That count included requests which the idle GPUs could not run.

**Fix:** Only requests that fit every GPU are counted. Lines that need a rare context or capability therefore enter the journal at once, as in release 0.9.0.

**Test:** `test_flex_requests_that_wait_for_one_gpu_do_not_hold_back_a_batch` in `tests/batches/test_progress.py`.
