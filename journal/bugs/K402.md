# K402: The repeat of `key rotate` revoked later keys

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A rotation failed in one metro, a key was created, and the rotation was repeated as the command advised. The later key then got 401 for good.

**Cause:** The repeat had a new time, so it was a new rotation.

**Fix:** A rotation is one entry of the [registry log](../registry-log.md), so no metro can miss it. `--key-hash` and `--issued-at` identify it, and its repeat changes nothing. No clock is compared.
With `--key-hash` alone the command is a new rotation: an operator who wants the other keys revoked must not be told 0 while they work.

**Test:** `tests/operations/test_tenants.py::test_repeated_rotation_spares_a_key_that_was_created_since`

**Failed attempts:** None.
