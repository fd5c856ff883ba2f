# K1822: A rotation breaks a router of release 0.9.0 that was stopped in order

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** `key rotate` exited 0 while the last old router was stopped. After its start, that router stayed unready until it was upgraded.

**Cause:** A router that stops in order leaves the roster, so the check of [K1724](K1724.md) does not see it, and the command writes a change that it cannot decode.

**Fix:** The command also counts the routers against the metro's `admin_urls`. A router that is in no such list cannot be detected.

**Test:** `tests/router/test_spend_upgrade.py::test_rotation_detects_a_router_that_cannot_decode_its_change`

**Cost:** While a listed router is stopped, as while one has crashed, a rotation does not keep the key's project, expiry and spend limit, and says so.
