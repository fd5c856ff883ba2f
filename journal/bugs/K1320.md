# K1320: One tenant's deletes delayed every erasure

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** 120 s after 1,000 deletes, over half of the files were stored.

**Cause:** The cleaner ran one check at a time, about three a second.

**Fix:** A delete erases the data itself, unless a batch uses it. The cleaner runs 64 checks at once, and tenants take turns.

**Test:** `tests/batches/test_progress.py::test_delete_erases_a_file_without_the_cleaner`

**Cost:** A delete takes four more round trips to the store.
