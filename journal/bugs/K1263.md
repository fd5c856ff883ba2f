# K1263: Expired text stayed readable in the journal

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With a retention of 10 s, an outcome was readable for 118 s, or for as long as the object store was down.

**Cause:** Only the archiver scheduled an expiry, counted from the archiving, and a read of the journal checked no age.

**Fix:** The commit stores the expiry in the outcome, and each read checks it. A segment's expiry counts from the commits of its records.

**Test:** `tests/archive/test_erasure.py::test_retention_counts_from_the_commit_although_nothing_is_archived`

**Cost:** 27 bytes in each outcome and 29 in each new bill. While the object store is down, an expired outcome's bytes still stay in the journal.
