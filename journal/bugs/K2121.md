# K2121: Streams that waited for their validation stopped each other at a spend limit

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of an unreleased fix, on llama-server

**Symptom:** Four streams with an inexact schema failed with `organization_spend_limit_exceeded` before their first character, and none of the limit was billed.

**Cause:** As in [K2120](K2120.md), their output counted as a known cost, although a stop bills only delivered tokens.

**Fix:** A stream counts, and is stopped, only while its tokens are relayed. One that is not relayed runs to its end, and [fails](../spend-limits.md#decisions-before-the-commit) at the limit.

**Test:** `tests/simulator/test_spend_conservation.py::test_streams_that_wait_for_their_validation_use_the_limit`
