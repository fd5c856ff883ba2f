# K1296: `payout set-gpus` hid missing rates

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** The report had a pay of 0, and no note.

**Cause:** A change of GPU counts created terms with rates of 0.

**Fix:** Such terms have no rates.

**Test:** `tests/ledger/test_pay.py::test_gpu_count_alone_sets_no_rates`
