# K169: A machine that only exports usage could not be removed

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** `generate` demanded `--revoke`, and `--revoke` failed with "has no record". The machine's token kept working.

**Cause:** It has no certificate, and a revocation without one counted as a typing error.

**Fix:** A machine that the last run generated without a certificate needs no record. Its token leaves the routers' files with it.

**Test:** `tests/operations/test_fleet_file.py::test_machine_that_only_exports_usage_can_be_revoked`.

**Cost:** None.

**Failed attempts:** None.
