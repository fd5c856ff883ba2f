# K2120: Closed background streams stopped each other at a spend limit

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** Four background streams of 12 cents were closed and polled, under a limit of 20. All failed with `organization_spend_limit_exceeded`, and 0.1 cents were billed.

**Cause:** Their output counted as a known cost, but a stop bills only the delivered tokens.

**Fix:** Only a stream with a reader is stopped. Any other request runs to its end, and [fails](../spend-limits.md#decisions-before-the-commit) if the limit is reached by then.

**Test:** `tests/simulator/test_spend_conservation.py::test_closed_streams_with_keys_use_the_limit`
