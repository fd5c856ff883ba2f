# K1240: Truncation separated a result from its call

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** The engine got user, tool, assistant, user.

**Cause:** Any message but a result could be the first.

**Fix:** A prompt starts only where every later result has its call.

**Test:** `tests/api/test_prompt_sizes.py::test_truncation_does_not_start_between_a_call_and_its_result`
