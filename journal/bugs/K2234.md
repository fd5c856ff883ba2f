# K2234: `registry restore --metro` could restore too few entries

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test, by reading

**Symptom:** The command reported success with the selected metro's mirror, although another metro had more entries.

**Cause:** It searched only the selected metros for the longest mirror.

**Fix:** It searches all.

**Test:** `tests/registry/test_restore_command.py::test_restore_for_one_metro_uses_the_fleets_longest_mirror`
