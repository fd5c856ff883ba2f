# K2617: After a `bootstrap`, a router without its journal accepts a key just after `applied`

**Status:** open

**Rank:** 3

**Issue:** After a journal's `bootstrap`, a router that is cut off from its journal accepts a revoked key for about 0.6 s after `applied`

**Workaround:** Restart one of the metro's routers after the `bootstrap`

**Found by:** an independent model-run test

**Symptom:** The journal was replaced by an empty one while the routers ran. A router that then reached the object store but not the journal listed the models for a revoked key, for up to 0.6 s after `key revoke` had exited 0, which violates REG1. It did so for 9 of 10 keys in two runs, and for 0 of 5 without the `bootstrap`.

**Cause:** The fix of [K2401](K2401.md) needs the stored roster. `StoredRoster.merge_copies` writes the roster only if it differs from the cached `_stored_entries`, which is not reset when the journal is replaced. So `read_link_addresses` returns no address until a router restarts or the roster changes. The workaround follows from this, and was not tested with real processes.

**Test:** `tests/registry/test_repair.py::test_router_without_its_journal_refuses_a_revoked_key_after_a_bootstrap`

**Failed attempts:** None.
