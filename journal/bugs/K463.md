# K463: A metro did not apply its catalogue to forwarded requests

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Through an entry without `[models]`, a removed model and an image for a model without that capability got 200.

**Cause:** Only the entering router read its catalogue, and a metro advertised every model that its homes claimed.

**Fix:** The fleet has one catalogue, in the [registry log](../registry-log.md). Routers' files are only imported into it. The owner also checks the model, its capabilities, its context and `allowed_fields`, because the entry may be cut off from the object store.

**Test:** `tests/simulator/test_forwarding.py::test_owner_refuses_a_new_request_and_attaches_a_repeat`

**Failed attempts:** None.
