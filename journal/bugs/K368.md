# K368: every valid answer to common unions of patterns was refused

**Status:** partly fixed

**Found by:** an independent model-run test on real engines

**Symptom:** zod's unions of a date and a date-time, or of IPv4 and IPv6, always got 400 `invalid_output`. It was never released.

**Cause:** The fix of [K324](K324.md) separated patterns only by a literal prefix, which it also lost in the translation of a pattern without `$`.

**Fix:** The translation records each pattern's lengths, its allowed and required characters, and those that each index from either end allows, up to the first term of variable length. A text outside those is no match. An answer that would still be refused as unverifiable is checked again with `PatternMatcher`, which runs the parsed pattern without backtracking. It uses what remains of the check's 100,000 steps, and can only turn a refusal into a completion. Still open: a match that needs more steps, as for several thousand characters, gets an explicit `invalid_output`.

**Test:** `tests/node/test_schema_alternatives.py`, `tests/node/test_pattern_matcher.py`. The open part is in `tests/known_issues/test_engine_finds.py`. Also run once:

- On each real engine, three valid answers changed from 400 to 200, and seven other requests got the same reply and usage as before.
- 1,500 random schemas gave the same engine requests as before. Of 14,740 values for them, 56 changed, all from refused to served, and all valid for `jsonschema`.
- On 209,600 pairs of a random pattern and text, the matcher differed from Node's `RegExp` only for texts with U+FEFF. As in the grammar and in Python, `\s` lacks it.

**Cost:** The slowest of 13 cases that were made to be slow blocked the event loop for 0.16 s. The check of 90,000 integers takes 0.38 s.

**Failed attempts:** None. A higher step limit was not tried: it would only move the boundary, and block the agent's event loop for longer.
