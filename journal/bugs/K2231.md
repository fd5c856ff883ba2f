# K2231: Erasing 20,000 files took over ten minutes

**Status:** fixed

**Rank:** 2

**Found by:** `scripts/erasure-benchmark`

**Symptom:** Half of 20,000 files that expired together were still stored after 324 s. Deletes with a failed call took up to 416 s.

**Cause:** Each file took 13 calls in two passes, in the order of the checks' times, among checks that only repeat an erasure.

**Fix:** The cleaner [erases stored data first](../background-jobs.md#files), with three calls for each file. The last of 20,000 expired files is gone after 47 s.

**Test:** `test_erasure_of_many_files_precedes_the_cleaners_other_checks` and `test_data_of_20000_expired_files_is_erased_within_a_minute` in `tests/archive/test_erasure.py`
