# K1402: an upgrade drained an undrained home again

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** A home that was undrained between two metros' upgrades was drained afterwards.

**Cause:** The first metro imported the drains of the second's homes.

**Fix:** Each metro imports only its own homes' drains.

**Test:** `tests/migrations/test_registry_import.py`
