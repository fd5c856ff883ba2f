# K260: A forwarded background response was not billed unless it was fetched

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A regression that the fix of [K103](K103.md) caused: the confirmation no longer made the client known. It was never released.

**Cause:** See [K130](K130.md).

**Fix:** See [K130](K130.md).

**Test:** `tests/simulator/test_bills.py::test_forwarded_background_response_is_billed_without_a_fetch`
