# K1370: A later profile dropped environment variables

**Status:** fixed

**Found by:** an independent model-run test on real processes

**Symptom:** The first profile's variable was lost.

**Cause:** Settings were merged only at the top level.

**Fix:** `environment` and `extra_request_fields` are merged by key. `arguments` is a list, and is replaced.

**Test:** `tests/rollouts/test_profiles.py::test_profile_keeps_the_entries_of_a_table_that_it_omits`

**Cost:** None.
