# K1291: A rate for availability pays no earlier idle time

**Status:** open

**Rank:** 2

**Issue:** A rate for availability that is first set during a month pays no idle time from before

**Workaround:** Set the rates before homes join

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** A rate that was set late in a month paid 19.9 of 209.1 available seconds, without a note.

**Cause:** Idle time is paid only after a probe, and probes run only while the month has a rate for it.

**Fix:** `payout set-rates` says so.

**Why it remains:** Probes without a rate would load the GPUs of every fleet that pays for no availability.

**Test:** `tests/ledger/test_service.py::test_idle_time_is_probed_before_it_has_a_rate`
