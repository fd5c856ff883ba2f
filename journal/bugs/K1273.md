# K1273: A rotation removed the spend limit of a key

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** After `key rotate`, the new key had no limit, no expiry and the default project.

**Cause:** The rotation added an unrelated key.

**Fix:** The registry change `ReplaceKey` keeps the project, the expiry, the limit and the month's costs. While a router is down or runs release 0.9.0, the command rotates without them and says so ([K1724](K1724.md)).

**Test:** `tests/e2e/test_limits.py::test_rotated_key_keeps_its_project_its_spend_limit_and_its_costs`
