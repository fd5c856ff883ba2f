# K51: A flood of long prompts takes the fast GPUs of a small fleet

**Status:** open

**Found by:** the project's records

**Symptom:** On 12 homes, a light tenant's long prompts are refused beside a flood of such prompts.

**Cause:** They need a fast GPU, and only one is reserved.

**Test:** `tests/known_issues/test_time_limits.py::test_flood_of_long_prompts_leaves_a_fast_gpu_of_a_small_fleet`

**Failed attempts:** No fix was tried, for lack of time. [shares-by-cost.md](../shares-by-cost.md) has the earlier ones.
