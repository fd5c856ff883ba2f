# K167: `key rotate` left an earlier key valid everywhere

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A key that the rotating metro had not received stayed valid in all metros, although the command exited 0.

**Cause:** Only the results of a rotation were replicated, and it revoked only the keys that its metro had.

**Fix:** A rotation revokes every other key that precedes it in the [registry log](../registry-log.md). A key that a metro imports afterwards, from a file or from an earlier release, is imported as revoked.

**Test:** `tests/registry/test_changes.py::test_rotation_revokes_a_key_that_another_metro_imports_later`

**Failed attempts:** Dating each key by a wall clock left keys of unknown age valid. Treating those as old was rejected then, because a new metro's file could revoke a newer key.
That is now accepted: a file is imported once, and `key create` adds later keys.
