# K415: the grammar truncated integers to 16 digits

**Status:** partly fixed

**Found by:** an independent model-run test on real engines

**Symptom:** In JSON mode and in calls, the ID 1234567890123456789 became 1234567890123456, with 200.

**Cause:** llama.cpp's rule for a number without bounds allows 16 digits.

**Fix:** If a message has a longer integer, up to 64 subschemas get bounds of 64 bits, and free-form values a recursive schema with them. The truncated form of a still larger integer is a violation. Still open: an integer that no message has, further subschemas, a tool's argument without a type, and a `number` with a maximum.

**Test:** `tests/node/test_long_integers.py`. The open part is in `tests/known_issues/test_engine_finds.py`.

**Cost:** Only for such prompts: the bounds lengthen the tools in the billed prompt. With an integer above 64 bits, the answer is not streamed before its end.

**Failed attempts:** Both engines refused the bound 2^63 - 1, which they take for no bound.
