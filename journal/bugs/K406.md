# K406: The estimate of a cancelled prompt blocked the router

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Twenty cancels of prompts of 1 MB stalled the router for 1 s, and up to 40% of another tenant's requests got `router_stalled`.

**Cause:** A regular expression read the whole text on the event loop. The context check bounds neither tools nor the assistant's messages.

**Fix:** It reads the first 32,768 characters. In the rest, a byte translation counts the words. Tools are no longer read ([K405](K405.md)).

**Test:** `tests/router/test_billed_estimates.py::test_pattern_reads_a_bounded_part_of_a_large_prompt`

**Cost:** Beyond that length, the estimate is lower for numbers, and far lower for text without spaces. The remaining work is outside the tenant's CPU budget.

**Failed attempts:** None.
