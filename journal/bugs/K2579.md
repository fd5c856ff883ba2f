# K2579: A drain generated closed streams again, which then held a spend limit

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** Six closed streams with `top_logprobs` awaited a reader when their router got SIGTERM. They moved and completed, and every later call got 429.

**Cause:** After [K2513](K2513.md) only the router has such an output, and its drain waited only for clients.

**Fix:** A drain also waits for those requests, for at most their 30 s. After a crash or SIGINT they still move, which is [K1665](K1665.md).

**Test:** `tests/simulator/test_spend_conservation.py::test_drain_does_not_move_a_large_answer_that_awaits_its_reader`
