# K1265: A missing manifest or segment read as an expiry

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Two minutes into a retention of 24 hours, a fetch gave the final 410 `request_expired`.

**Cause:** An absent manifest counted as empty, and an absent first segment as expired.

**Fix:** A lookup without a manifest reads the minute's runs. An absent segment is damage until a minute before its expiry.

**Test:** `tests/archive/test_erasure.py::test_missing_segment_is_damage_until_it_expires` and `test_damaged_index_is_rebuilt_and_never_reads_as_an_expiry`
