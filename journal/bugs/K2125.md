# K2125: vLLM ignored `seed: -1`

**Status:** fixed

**Found by:** an independent model-run test on a real vLLM with a vision model

**Symptom:** Five calls gave five answers.

**Cause:** For vLLM, -1 is no seed.

**Fix:** That value is reduced as on llama-server. Other seeds are unchanged.

**Test:** `tests/node/test_vllm_media.py::test_vllm_gets_no_seed_that_it_ignores`

**Cost:** None.
