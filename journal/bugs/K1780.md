# K1780: Short requests with `logprobs` were refused beside free slots

**Status:** fixed

**Found by:** an independent model-run test, before the release

**Symptom:** With `top_logprobs: 20` and no `max_tokens`, 179 of 360 requests of 40 tokens got 429 from a router with 92 MiB resident.

**Cause:** The fix of [K24](K24.md) reserved memory for 1,024 tokens of each, which allowed a tenant 57 at once.

**Fix:** It reserves the mean length of the model's recent answers to prompts of that size, up to 1,024 tokens.

**Test:** `tests/router/test_admission.py::test_logprobs_reserve_memory_for_the_usual_answer`

**Cost:** Where answers average 1,024 tokens, the limit is still 57 for each router, unless the requests set a lower `max_tokens`. A router that has seen no answer reserves nothing ([K1643](K1643.md)).
