# K1003: Probes and canaries counted for a home's first GPU, and an unfinished one was paid

**Status:** fixed

**Found by:** an independent model-run review

**Symptom:** Their busy time, energy and paid availability went to GPU 0. A home that sent text and never finished failed each probe, and was still paid for its 60 s: a fifth of the time for each GPU that it claimed.

**Cause:** The examiner did not set the attempt's GPU, and its timeout ends an attempt as a client's cancel does.

**Fix:** It sets the GPU. The router's own attempts prove availability only if they complete.

**Test:** `tests/ledger/test_observations.py::test_unfinished_probe_counts_for_its_own_gpu_and_is_unpaid`
