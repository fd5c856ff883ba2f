# K205: A new metro's seed replaced the fleet's table

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** An operator's first table and a seed both had version 1, so a hash chose between them, and a fixed tenant was released.

**Cause:** A routing's ID began with its version.

**Fix:** The weights of a configuration file are imported only while the registry has no table.

**Test:** `tests/claims/test_election.py::test_weights_of_a_new_metros_file_never_replace_an_operators_table`

**Cost:** None measured.

**Failed attempts:** None.
