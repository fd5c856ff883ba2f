# K1270: A late fetch of a stored answer was free

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** 200 output tokens were fetched, and at most 1 was billed.

**Cause:** A bill left the journal before its answer expired, so a later receipt had nothing to raise.

**Fix:** Such a bill moves to the archive, where a delivery still raises it. See [late-bills-and-pay.md](../late-bills-and-pay.md).

**Test:** `tests/archive/test_archiver.py::test_stored_answer_is_billed_and_paid_once_after_its_bill_has_left_the_journal`

**Cost:** One small object for each stored answer that is still unread when its bill closes.
