# K1200: A resume joined the text of two attempts

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of 0.9.0

**Symptom:** A request was adopted after its home's agent had restarted. The OpenAI SDK resumed with `starting_after`, got attempt 2's tokens after attempt 1's, and then `response.completed`.
An outage of all routers for 136 s did the same.

**Cause:** An agent answers the `Adopt` of an attempt that it does not know with `UNKNOWN` and a token count of 0. The fix of [K521](K521.md) took that 0 as proof that no client had seen a token, so the record was not marked `was_restarted`.

**Fix:** `Stopped.get_token_count` returns None for the three reasons whose 0 is only a default: `UNKNOWN`, `SUPERSEDED` and `CANCELLED`. Only a real 0 proves an empty attempt.

The other inputs of `was_restarted` were read for the same mistake. A closed link, a stall, a hedge and a missing replay already count as "may have been seen". The count's other readers, blame and the attempt's history, treat 0 as no evidence.

**Test:** `tests/simulator/test_adopted_prefills.py::test_resume_without_attempt_is_refused_if_the_home_no_longer_knows_the_attempt`. `simulate-faults` now restarts an attempt's agent together with its owner, and its clients resume without `attempt`.

**Cost:** If the agent restarts during the prefill of an adopted request, a stream without `attempt` gets `attempt_abandoned` before any token. That is the open part of K521.
