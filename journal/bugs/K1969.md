# K1969: A short pause of a journal refused requests that the next metro could not serve

**Status:** fixed

**Found by:** an independent model-run test of the fix for [K1963](K1963.md), before its release. During pauses of 0.55 s, 15 of 500 long prompts got 503, because only their first metro had the context for them.

**Cause:** The first metro refused them because another seemed to have capacity, and the entry never returned to it.

**Fix:** That refusal has its own message. If no other metro accepts the request, the entry sends it to the first router again, which then waits for its journal.

**Test:** `test_request_returns_to_a_metro_whose_commits_pause_if_the_next_one_refuses_it` in `tests/simulator/test_forwarded_refusals.py`.
