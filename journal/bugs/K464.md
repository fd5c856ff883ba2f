# K464: The GPUs of a new model served before their examination

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** After `model add --canaries`, a linked home that always gave junk served 35 of 300 requests before its quarantine.

**Cause:** A changed entry withheld no GPU, also if the model had not been served before.

**Fix:** The GPUs of a model that joins an existing catalogue are withheld until they pass.

**Test:** `tests/simulator/test_audits.py::test_new_entry_withholds_only_the_gpus_that_did_not_serve_before`

**Cost:** A new model serves only after its first examination.

**Failed attempts:** None.
