# K1291: A rate for availability pays no earlier idle time

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** A rate that was set late in a month paid 19.9 of 209.1 available seconds, without a note.

**Cause:** Idle time was paid only after a probe, and probes run only while the month has a rate for it.

**Fix:** The ledger records the idle time without a rate. A rate pays it for each GPU that has served an attempt or passed a probe in that month. Probes without a rate would instead load the GPUs of every fleet that pays for no availability.

**Cost:** That time is verified only by the GPU's other work. Release 0.9.0 did not record it, so its pay does not change.

**Test:** `tests/ledger/test_observations.py::test_rate_pays_the_earlier_idle_time_of_a_gpu_that_passes_a_probe`
