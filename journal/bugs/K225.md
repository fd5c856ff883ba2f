# K225: A fetch that got 429 counted as the delivery

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** It was billed, and `store: false` text was erased unread.

**Cause:** See [K130](K130.md).

**Fix:** See [K130](K130.md).

**Test:** `tests/api/test_deliveries.py::test_fetch_that_gets_429_is_no_delivery`
