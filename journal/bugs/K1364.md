# K1364: A full disk prevented a revert

**Status:** fixed

**Found by:** an independent model-run test on real processes

**Symptom:** The home stayed on a model that could not be loaded.

**Cause:** Each change of the state needed a new file.

**Fix:** The state and the plan have a spare file, which is overwritten and renamed. A failure and a disk error are reported from memory.

**Test:** `tests/rollouts/test_profiles.py::test_state_is_replaced_without_new_blocks`

**Cost:** About 256 KiB of disk. A copy-on-write file system may still refuse the write.
