# K1306: A short absence of the only large home failed valid lines

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** 152 of 200 lines got 400 `context_length_exceeded`.

**Cause:** Admission compared the prompt with the linked homes only.

**Fix:** It answers `fleet_busy` if a home that has been absent for under an hour, or may still be starting, has the context.

**Test:** `tests/simulator/test_contexts.py::test_absence_of_the_only_large_home_neither_refuses_nor_truncates_for_good`
