# K970: The embedded object store never recovered from a full disk

**Status:** fixed

**Found by:** reading the file sizes after runs of the full-disk test of [K768](K768.md)

**Symptom:** Once the store had filled its disk, every write and every delete failed until an operator freed space. An SQLite journal on that disk could then archive and remove no outcome, and refused new requests.

**Cause:** A write succeeded as long as SQLite's log had room, but the log is reused only after a checkpoint has copied it into the database, which needs as much again.
A delete zeroes its pages through the log, so it needs room too. And an outcome left the journal only after its upload, even if it had expired.

**Fix:** A write is refused unless the disk has room for its checkpoint and a reserve. On a full disk, a delete does not zero. A segment that has expired is not uploaded.

**Test:** `tests/journal/test_sqlite_faults.py::test_embedded_object_store_deletes_after_it_has_filled_the_disk`,
`tests/archive/test_archiver.py::test_outcome_that_the_store_has_no_room_for_leaves_the_journal_at_its_expiry`
