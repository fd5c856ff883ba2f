# K1402: an upgrade drained an undrained home again

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** A home that was undrained between two metros' upgrades was drained afterwards.

**Cause:** The first metro imported the drains of the second's homes. After the first fix it still imported every drain if it knew no home at all.
Release 0.8.0 records a certificate about 2 s after its first use, so the reproduction failed only when it upgraded sooner than that.

**Fix:** Each metro imports only its own homes' drains. The last metro also imports those of homes that no metro has recorded.

**Test:** `tests/migrations/test_registry_import.py::test_drain_of_a_home_without_a_recorded_certificate_is_left_to_the_last_metro`

**Cost:** A drained home that had never linked can serve until the last metro is upgraded.
