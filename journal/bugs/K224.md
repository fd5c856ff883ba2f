# K224: `model add` reset a model's other settings

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** After a failed read of the catalogue, or beside another `model add`, the command reset canaries and other settings, and exited 0.

**Cause:** It sent the whole entry, built from its own earlier read or, if that had failed, from the defaults.

**Fix:** It names the fields that it changes, as in [K172](K172.md). It also changes nothing if a read fails and no metro that answered has a
catalogue, because the models that homes claim would otherwise end.

**Test:** `tests/registry/test_changes.py::test_change_of_a_model_keeps_the_fields_that_it_does_not_name`

**Cost:** The first `model add` needs every metro that it addresses.

**Failed attempts:** None.
