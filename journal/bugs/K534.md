# K534: `model add` refused a valid canary file above 512 KiB

**Issue:** `model add` refuses a model whose canaries and settings exceed 1 MiB

**Workaround:** Use fewer or shorter canaries

**Status:** partly fixed

**Rank:** 3

**Found by:** an independent model-run test

**Symptom:** 200 canaries of 3,000 characters got "Maximum request body size 524288 exceeded". Nothing changed.

**Cause:** The admin port's limit was half of a registry entry's.

**Fix:** Both are 1 MiB, which holds 200 canaries of 5,000 ASCII characters.

Still open: the limits of the single fields allow more, such as 200 prompts of 20,000 characters.

**Test:** `tests/operations/test_models.py::test_canaries_may_fill_a_registry_entry`. `tests/operations/test_models.py::test_model_accepts_the_most_canaries_with_the_longest_prompts` shows the open part.

**Cost:** An admin request can buffer 1 MiB.

**Failed attempts:** A limit of 4 MiB passed the expected failure on SQLite. But a router of release 0.9.0 rejects such an entry as invalid, as a run of its `verify_entry` showed, so old and new routers would derive different registries from one log. Nor does it cover the fields' limits, which allow about 90 MiB for one model with eight versions.
