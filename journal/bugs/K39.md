# K39: A home reads the prompts that it is granted

**Issue:** A home reads the prompts that it is granted

**Status:** open, as a [limit](../../README.md#limits) of the design

**Rank:** limit

**Found by:** the project's records

**Why it remains:** An engine needs a prompt as plaintext, and its owner controls the machine. Consumer GPUs have no trusted execution, and inference on encrypted data is far too slow for a first token within 800 ms.
A home also recognises a tenant by its cache salt: a cache that only one tenant's requests share must know which those are.

**Expected failure:** `tests/simulator/test_audits.py::test_home_cannot_read_a_prompt`

**Failed attempts:** None was built; this is an argument, not a measurement.
