# K510: A bystander was blamed for two crashes at the same token

**Status:** fixed

**Found by:** the scenario `crashes` of `scripts/check-promises`, seed 1

**Symptom:** Another tenant's prompts crashed two engines, each 5.7 s into the same valid request, which got the final `engine_crashed`.

**Cause:** Inferred from those times, because the counts are not logged: both crashes came at the same token count, which counted as proof. A home keeps other prefills away from a suspect of one crash only at the start of its output.

**Fix:** Beyond 32 tokens, equal counts are no proof if either crash happened during another request's prefill. The third attempt decides, and no prefill starts beside it.

**Test:** `tests/simulator/test_crash_isolation.py::test_request_survives_two_crashes_at_one_token_during_long_prefills`

**Cost:** A request that crashes engines at one late token, during others' prefills, reaches three engines, not two. In 0.7.0 it reached five.

**Failed attempts:** Closing a GPU to new work while a suspect was within 16 tokens of its crash missed longer prefills, and caused [K518](K518.md).
