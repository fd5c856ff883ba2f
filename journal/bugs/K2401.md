# K2401: A router without its journal accepted a key just after `applied`

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test

**Symptom:** A router that reached only the object store listed the models for a revoked key, for up to 0.44 s after `key revoke` had exited 0.

**Cause:** Such a router trusts a read of the log for 2 s ([K1381](K1381.md)), but a confirmation awaited only the routers with a session.

**Fix:** A confirmation also asks the routers of the stored roster.

**Test:** `tests/registry/test_repair.py::test_router_without_its_journal_refuses_a_key_once_that_is_revoked`

**Cost:** While a crashed router has neither returned nor been forgotten, each change of the registry takes 2 s longer to confirm.
