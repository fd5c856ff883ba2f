# K430: `key rotate` kept a key that a fast clock had dated

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K402](K402.md) caused it.

**Symptom:** The command exited 0, and a key from a time when the router's clock was over 2 minutes fast stayed valid.

**Cause:** Every rotation spared keys that seemed newer than itself.

**Fix:** Only a key from between the rotation's time and the present is spared.

**Test:** `tests/registry/test_changes.py::test_only_a_new_rotation_revokes_a_later_key`

**Cost:** None.

**Failed attempts:** None.
