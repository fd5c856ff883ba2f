# K2261: Damage to a small record of a file or a batch went unnoticed

**Status:** fixed

**Rank:** 2

**Found by:** the fault sweep

**Symptom:** After one changed byte in a file's record, its download announced 225 bytes too many, and never ended. Another byte could have changed its expiry, or which lines of a batch have results.

**Cause:** These objects use the journal's encoding, which has a checksum only from 512 bytes on. The journal adds its own.

**Fix:** They are always compressed, with a checksum, which release 0.9.0 can read. A file's record from that release is compared with the key and the size in its name.

**Test:** `tests/batches/test_run.py::test_each_flipped_bit_of_a_record_is_detected`, and `DownloadFile` in `tests/sweep/test_operations.py`
