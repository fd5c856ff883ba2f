# K368: every valid answer to common unions of patterns was refused

**Status:** partly fixed

**Found by:** an independent model-run test on real engines

**Symptom:** zod's unions of a date and a date-time, or of IPv4 and IPv6, always got 400 `invalid_output`. It was never released.

**Cause:** The fix of [K324](K324.md) separated patterns only by a literal prefix, which it also lost in the translation of a pattern without `$`.

**Fix:** The translation records each pattern's prefix, lengths, and allowed and required characters, and a text outside those is no match. Still open: patterns that differ only in the order of their characters cannot be told apart, because the agent runs no tenant's regular expression.

**Test:** `test_alternatives_that_the_grammar_separates_are_served` and `test_bounds_of_a_random_pattern_allow_each_match` in `tests/node/test_schema_alternatives.py`. The open part is in `tests/known_issues/test_engine_finds.py`.

**Cost:** None.

**Failed attempts:** None.
