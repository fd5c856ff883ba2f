# K1278: A slowly read stream was free

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** With a retention of 10 s, a client read 2,000 tokens in 26 s and was billed for none.

**Cause:** The bill had closed before the stream's only receipt.

**Fix:** That of [K1270](K1270.md).

**Test:** `tests/archive/test_archiver.py::test_stored_answer_is_billed_and_paid_once_after_its_bill_has_left_the_journal`
