# K333: Receipts rewrote packs outside the tenant's share of the journal

**Status:** fixed

**Found by:** a model's reading of the code

**Symptom:** Each late fetch of a closed stream writes a copy of its pack, of up to 4 MB, which etcd keeps until a compaction. Nothing counted or limited
those copies, so one tenant's fetches could fill the journal as its deletes once could. A test of the journal's record logic shows the missing limit;
no full journal was produced.

**Cause:** Only deletes were counted in `JournalSpace.rewrites`.

**Fix:** A receipt is appended to the archiving queue, and rewrites nothing. Packs are gone.

**Test:** `tests/journal/test_receipt_orders.py::test_late_receipts_copy_no_outcome`

**Cost:** Those entries are not counted in a tenant's share. Each has under 250 bytes, and stays until the archiver's next pass.

**Failed attempts:** None.
