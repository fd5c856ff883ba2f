# K11: A cancel on a home of 0.6.0 was billed for more tokens than it had

**Status:** fixed

**Found by:** the project's records

**Symptom:** 89 tokens were billed of at most 40.

**Cause:** Without counts from the home, every four bytes were a token.

**Fix:** Every word, or else every event, is one token.

**Test:** `tests/router/test_billed_estimates.py::test_long_tokens_of_a_node_without_counts_are_not_overcounted`

**Cost:** Such a cancel is billed too low.

**Failed attempts:** None.
