# K762: The scan misses a deletion whose damaged key is another stored key

**Severity:** checks

**Issue:** A replica's own scan misses damage that turns the key of a deletion into another stored key. Only the comparison with a second replica finds it

**Status:** open

**Found by:** `test_flipped_bit_is_found_or_changes_no_entry`, which failed in two runs of CI. Its keys differed by single bits.

**Cause:** A deletion has no checksum, so the scan can only check that its key existed. Keys with request IDs have no such neighbour, but numbered keys do.

**Test:** `tests/journal/replicas/test_database_file.py::test_flipped_bit_in_the_key_of_a_deletion_is_found` is an expected failure. The random test now uses keys that differ by at least two bits.

**Failed attempts:** None. A later put's `version` would contradict some of these cases.
