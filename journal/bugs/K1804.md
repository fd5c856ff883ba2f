# K1804: the upgrade locked out a home that had changed its metro under 0.8.0

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Its new metro refused it as enrolled in the first.

**Cause:** The import keeps the entry of the metro that migrates first, and the fix of [K1541](K1541.md) took every such entry for a move.

**Fix:** Only a recorded enrolment in another metro refuses the earlier certificates.

**Test:** `tests/registry/test_repair.py::test_home_that_has_enrolled_in_another_metro_loses_its_certificates`

**Cost:** A move that 0.9.0 has applied may lack that record. An imported home of the other metro still cannot renew without a new enrolment, as in 0.9.0.
