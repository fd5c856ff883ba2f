# K820: A restore between two writes of an archiver billed requests twice

**Status:** fixed

**Found by:** the random histories of `tests/archive/test_archiver.py`, before the release

**Symptom:** After a restore or a forced recovery, up to 2,000 requests had two first usage records.

**Cause:** A log entry is applied in several transactions, and only the last one changed the position. All were conditional on the position's revision, which the backup had too.
So an archiver that was paused between two of them sent the rest to the restored journal. That journal counted the entry as applied, and still had its bills.

**Fix:** Each of the transactions rewrites the position, and is also conditional on the journal's generation.

**Test:** `tests/archive/test_archiver.py::test_restore_between_two_writes_of_one_entry_bills_nothing_twice`
