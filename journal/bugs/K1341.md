# K1341: A forced call was not validated

**Status:** fixed

**Found by:** an independent model-run test on real processes

**Symptom:** A forced call of a tool without `strict` had `"rain": 75` for a maximum of 1.

**Cause:** An omitted `strict` became false.

**Fix:** A forced call is validated unless `strict` is false.

**Test:** `tests/engines/test_adapters.py::test_forced_call_is_validated`, on llama-server and vLLM

**Cost:** If only the validator applies one of its keywords, such a call is streamed after its validation.
