# K1383: a new credential for the object store was not loaded

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** The metro lost the store when the old credential was deleted.

**Cause:** `generate` asked for a restart only after new certificates.

**Fix:** It asks for one after every change that SIGHUP does not apply.

**Test:** `tests/operations/test_fleet_file.py`

**Failed attempts:** Reloading on SIGHUP would give a mistyped credential to every router at once ([K1398](K1398.md)).
