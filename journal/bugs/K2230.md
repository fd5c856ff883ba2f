# K2230: The index's repair dropped the outcomes of a damaged log entry

**Status:** fixed

**Rank:** 2

**Found by:** the fault sweep

**Symptom:** With a run of the index and the log entry both damaged, an intact stored response gave 410, and no erasure could have found it.

**Cause:** The repair skipped a log entry that it could not read, and then deleted the damaged run.

**Fix:** It reads that entry's segments instead, whose records have their IDs and checksums. That lists every segment.

**Test:** `RepairIndex` of the sweep, and `tests/archive/test_erasure.py::test_locations_are_recovered_from_a_segment_with_erased_and_damaged_records`
