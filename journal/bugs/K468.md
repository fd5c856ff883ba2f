# K468: The first `model add` ended a model that homes served

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** The command exited 0, and the served model then got 404. It had `--metro`, or had reached a router that had just started.

**Cause:** It read the homes' claims only from the addressed metros, and from a router without links, but an entry replicates to every metro.

**Fix:** It reads every metro, and a starting router without entries answers 503.

**Test:** `tests/operations/test_model_changes.py::test_first_entry_keeps_the_claims_of_every_metro_or_is_refused`

**Cost:** The first entry needs every metro, also with `--metro`.

**Failed attempts:** None.
