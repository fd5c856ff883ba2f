# K2142: An update of the agent brought back settings that a profile had removed

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K1370](K1370.md) caused it.

**Symptom:** Under release 0.9.0, a second profile's `environment` had replaced the first's. After the agent's update the engines had both profiles' variables, and a rollback kept them.

**Cause:** The new merge rule also applied to profiles that had been signed under the old one.

**Fix:** `release publish` sets `merges_tables` in a profile with a table. A profile without it replaces the table, as in 0.9.0.

**Test:** `tests/rollouts/test_profiles.py::test_profile_of_release_0_9_0_still_replaces_the_earlier_profiles_table`

**Cost:** A new profile cannot remove an entry. Roll back the rollout that added it.
