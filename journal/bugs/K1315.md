# K1315: One wrong listing erased a live file

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** A listing got 200 with an error as its body, and the content was erased.

**Cause:** The cleaner took a name's absence from a listing for the file's absence.

**Fix:** An object leads from the data to its file's record, and the cleaner reads both before it erases.

**Test:** `tests/batches/test_run.py::test_listing_that_lacks_a_file_erases_nothing`

**Cost:** One more write for each file.
