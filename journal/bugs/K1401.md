# K1401: a repeated rotation printed a key that the upgrade revoked

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** The repeat of `key rotate` in an old metro printed a second key.

**Cause:** docs/upgrading.md omitted `--key-hash`.

**Fix:** The page has it, so both metros get one key.

**Test:** `tests/migrations/test_fleet_upgrade.py::test_each_metro_serves_while_the_other_is_upgraded` follows the page. The old release's command cannot change, so a repeat without the option still prints a second key.
