# K1724: A rotation during an upgrade stopped the routers of release 0.9.0

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** They answered every tenant with 503, or kept accepting the revoked key.

**Cause:** The fix of [K1273](K1273.md) wrote a registry change that they cannot decode.

**Fix:** The command writes it only if every router reports that it can. [K1822](K1822.md) covers a router that has stopped in order.

**Test:** `tests/router/test_spend_upgrade.py::test_rotation_detects_a_router_that_cannot_decode_its_change`
