# K1251: A directory marker in S3 stopped cleanup and usage queries

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A deleted tenant's erasure looped at 1,000 calls a second, and usage queries got 503.

**Cause:** A console's folder is an empty object whose key ends in a slash. The library strips the slash, so it was listed as an object that no delete could remove, and the parsers of names raised.

**Fix:** Listings skip such markers, and the log, the segments, the index and the pending erasures skip foreign names.

**Test:** `tests/objects/test_s3_faults.py::test_directory_markers_and_foreign_objects_are_ignored`
