# K2513: Closed streams with `top_logprobs` held a whole spend limit

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** Six streams without keys were closed after five events. With 0.6 of 30 cents billed, every later call got 429.

**Cause:** The fix of [K1014](K1014.md) committed an answer with large events without waiting for a reader, to free its node's memory. Every completion counts until it is read.

**Fix:** It waits like any other, and the router confirms it to the node early.

**Cost:** If its router fails during that wait, the request moves, is generated again, and then holds the limit as in [K1665](K1665.md).

**Test:** `tests/simulator/test_spend_conservation.py::test_closed_streams_with_large_events_hold_neither_the_limit_nor_their_home`
