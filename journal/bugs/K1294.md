# K1294: The costs API ignored an alias

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** `line_items=ALIAS` gave 200 without any cost.

**Cause:** Only the usage API resolved aliases.

**Fix:** Both do.

**Test:** `tests/e2e/test_organization.py::test_catalogue_has_prices_and_aliases`
