# K430: `key rotate` kept a key that a fast clock had dated

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K402](K402.md) caused it.

**Symptom:** The command exited 0, and a key from a time when the router's clock was over 2 minutes fast stayed valid.

**Cause:** Every rotation spared keys that seemed newer than itself.

**Fix:** Only a key from between the rotation's time and the present is spared.

**Test:** `tests/operations/test_repeated_rotations.py::test_rotation_revokes_a_key_that_a_fast_clock_has_dated`

**Cost:** None.

**Failed attempts:** None.
