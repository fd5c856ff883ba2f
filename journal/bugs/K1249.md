# K1249: Damage to `claims/homes` blocked keyed calls after a restore

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Every call with a new idempotency key got 503.

**Cause:** A restored journal rebuilds its claims only after it has read that object, and nothing could rewrite it.

**Fix:** Each metro keeps a copy in `claims/archive/METRO/homes`, and replaces a damaged object with it.

**Test:** `tests/simulator/test_damaged_metadata.py::test_damaged_key_homes_are_repaired_for_a_restored_journal`

**Cost:** The copy can lack a change that another metro has made in the last 2 s, or while this one was down. Each metro publishes its part again.
