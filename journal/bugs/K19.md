# K19: A change of owner dropped the usage of closed and cancelled streams

**Status:** fixed

**Found by:** the project's records, and an independent model-run test

**Symptom:** After a crash or a planned restart, they were recorded with no tokens.

**Cause:** See [K130](K130.md).

**Fix:** See [K130](K130.md).

**Test:** `tests/simulator/test_bills.py::test_change_of_owner_keeps_what_a_client_has_received_or_ordered`
