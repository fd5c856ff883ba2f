# K10: A repeat was billed although its reply failed

**Status:** fixed

**Found by:** the project's records, and an independent model-run test

**Symptom:** A client that saw only errors paid for the completion.

**Cause:** See [K130](K130.md).

**Fix:** See [K130](K130.md).

**Test:** `tests/simulator/test_bills.py::test_repeat_whose_reply_fails_is_free`
