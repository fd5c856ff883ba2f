# K2140: A rotation for one metro stopped another's routers of release 0.9.0

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** After `key rotate --metro`, a metro of 0.9.0 read no further registry entry, and kept accepting the revoked key.

**Cause:** The check of [K1724](K1724.md) asked only the selected metros, although all share the log.

**Fix:** It asks every metro.

**Test:** `tests/router/test_spend_upgrade.py::test_rotation_for_one_metro_checks_the_routers_of_all`
