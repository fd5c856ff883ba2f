# K2143: A push stopped at a new replica that came first in the fleet file

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test

**Symptom:** `push --restart` waited 300 s for the new replica's vote and exited 1, so the others never restarted with its name.

**Cause:** The new replica could join only after those restarts.

**Fix:** It now joins at once ([K1397](K1397.md)). The installer also waits for no replica whose disk is still empty.

**Test:** `tests/operations/test_installer.py::test_new_replica_that_cannot_join_yet_does_not_stop_the_push`
