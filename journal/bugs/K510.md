# K510: A bystander was blamed for two crashes at the same token

**Status:** partly fixed. It remains if a prefill that was accepted earlier outlasts 16 tokens of the suspect. That is an expected failure in `tests/known_issues/test_crashes.py`.

**Found by:** the scenario `crashes` of `scripts/check-promises`, seed 1

**Symptom:** Another tenant's prompts crashed two engines, each 5.7 s into the same valid request, which got the final `engine_crashed`.

**Cause:** Inferred from those times, because the counts are not logged: both crashes came at the same token count, which counts as proof. A home kept other prefills away from a suspect only at the start of its output.

**Fix:** A GPU also takes no work while a suspect is within 16 tokens before the point of its crash.

**Test:** `tests/node/test_suspects.py::test_no_prefill_starts_while_a_suspect_approaches_its_crash`

**Cost:** Each restarted request of a crashed engine closes its new GPU to work for about 0.5 s.

**Failed attempts:** By reasoning only: ignoring equal counts during others' prefills would let a crashing request reach a third engine.
