# K368: every valid answer to common unions of patterns was refused

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** zod's unions of a date and a date-time, or of IPv4 and IPv6, always got 400 `invalid_output`. It was never released.

**Cause:** The fix of [K324](K324.md) separated patterns only by a literal prefix, which it also lost in the translation of a pattern without `$`.

**Fix:** jsonschema-rs runs the patterns, in a process with limits of time and memory.

**Test:** The case "similar patterns" of `tests/support/exact_answers.py`, on real engines and on their recordings; `tests/engines/test_grammar.py`

**Cost:** None.

**Failed attempts:** A matcher without backtracking served such answers of up to a few thousand characters on both real engines. It was reverted, because it ran a tenant's pattern in the agent ([K548](K548.md)).
