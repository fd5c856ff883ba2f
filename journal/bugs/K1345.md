# K1345: Results of parallel calls were swapped

**Status:** fixed

**Found by:** an independent model-run test on real processes

**Symptom:** Results in another order than their calls were attributed by position.

**Cause:** Most templates render no IDs.

**Fix:** The normalization sorts results by their calls, and calls by their results if one is late or missing.

**Test:** `tests/engines/test_prompts.py::test_results_and_calls_are_in_one_order`

**Cost:** None.
