# K51: A flood of long prompts takes the fast GPUs of a small fleet

**Rank:** 3

**Issue:** A flood of connections, requests or long prompts can delay other tenants. So can an ambiguous recursive schema

**Workaround:** Set rate limits, and limit connections

**Details:** A flood of connections or requests can delay or refuse other tenants. So can long prompts on about a dozen homes. An ambiguous recursive schema can slow an engine's sampling to seconds for each token.

**Status:** open

**Found by:** the project's records

**Symptom:** On 12 homes, a light tenant's long prompts are refused beside a flood of such prompts.

**Cause:** They need a fast GPU, and only one is reserved.

**Test:** `tests/simulator/test_fairness.py::test_flood_of_long_prompts_leaves_a_fast_gpu_of_a_small_fleet`

**Failed attempts:** Both were simulated on 12 homes, and neither was kept. A second fast GPU in the reserve ended the light tenant's 4 refusals of 137 (five seeds), but cost a tenant that is alone 35% of its throughput. Reserving it only for 30 s after a light tenant's long prompt left 9 refusals of 590 instead of 15 (20 seeds), and cost the flood 25%. [shares-by-cost.md](../shares-by-cost.md) has the earlier attempts.
