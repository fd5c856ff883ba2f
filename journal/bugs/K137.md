# K137: A stream that was closed before its first token was free

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** It had no record until its expiry, and then none of its prompt tokens.

**Cause:** See [K130](K130.md).

**Fix:** See [K130](K130.md).

**Test:** `tests/simulator/test_bills.py::test_stream_that_is_closed_before_its_first_token_pays_for_the_prompt`
