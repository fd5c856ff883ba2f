# K762: The scan misses a deletion whose damaged key is another stored key

**Status:** fixed

**Found by:** `test_flipped_bit_is_found_or_changes_no_entry`, which failed in two runs of CI. Its keys differed by single bits.

**Cause:** A deletion had no checksum, so the scan could only check that its key existed. Keys with request IDs have no such neighbour, but numbered keys do.

**Fix:** The last put of each batch lists a checksum of each key that the batch may delete, which costs four bytes a key.

**Test:** `tests/journal/replicas/test_database_file.py::test_flipped_bit_in_the_key_of_a_deletion_is_found`, and the random test with its original keys.

**Failed attempts:** None. A later put's `version` would contradict only some of these cases.
