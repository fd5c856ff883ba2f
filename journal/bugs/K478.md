# K478: A restore served erased `store: false` text again

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A fetch gave 410, and 200 after a restore. Text that was delivered after the backup stayed until its next fetch or its expiry.

**Cause:** The receipt and the expiry key were only in the journal, whose time a restore also moves back. Only deletes were logged outside it ([K91](K91.md)).

**Fix:** A recovery drops all `store: false` text. A read refuses any that predates it, and the first router deletes it.

**Test:** `tests/simulator/test_restores.py::test_restore_returns_no_unstored_text`

**Cost:** A restore or a forced recovery loses the `store: false` answers that nobody had received.

**Failed attempts:** Release 0.8.0 logged each delivery on the router that recorded it, to keep the undelivered texts. The erased ones returned if that router was down or had lost its disk.
