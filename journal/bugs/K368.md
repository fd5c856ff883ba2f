# K368: every valid answer to common unions of patterns was refused

**Severity:** availability

**Issue:** On llama-server and Ollama, a valid answer for a strict schema can get `invalid_output` if alternatives of `anyOf` or `oneOf` differ only in patterns that allow the same lengths, characters, start and end

**Workaround:** Merge the patterns, or add a `const`

**Status:** partly fixed

**Found by:** an independent model-run test on real engines

**Symptom:** zod's unions of a date and a date-time, or of IPv4 and IPv6, always got 400 `invalid_output`. It was never released.

**Cause:** The fix of [K324](K324.md) separated patterns only by a literal prefix, which it also lost in the translation of a pattern without `$`.

**Fix:** The translation records each pattern's lengths, its allowed and required characters, and those that each index from either end allows, up to the first term of variable length. A text outside those is no match. Still open: patterns that differ only further inside get an explicit `invalid_output`. Only a match could tell them apart, and the agent runs no tenant's regular expression.

**Test:** `tests/node/test_schema_alternatives.py`. The open part is in `tests/known_issues/test_engine_finds.py`.

**Cost:** None.

**Failed attempts:** A matcher without backtracking served such answers of up to a few thousand characters on both real engines. It was reverted, because it ran a tenant's pattern in the agent ([K548](K548.md)).
