# K224: `model add` reset a model's other settings

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** After a failed read of the catalogue, or beside another `model add`, the command reset canaries and other settings, and exited 0.

**Cause:** It sent the whole entry, built from its own earlier read or, if that had failed, from the defaults.

**Fix:** It names the fields that it changes, as in [K172](K172.md). It also changes nothing if a read fails and no metro that answered has a
catalogue, because the models that homes claim would otherwise end.

**Test:** `tests/operations/test_model_changes.py`.

**Cost:** The first `model add` needs every metro that it addresses.

**Failed attempts:** None.
