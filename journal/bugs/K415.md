# K415: the grammar truncated integers to 16 digits

**Status:** partly fixed

**Found by:** an independent model-run test on real engines

**Symptom:** In JSON mode and in calls, the ID 1234567890123456789 became 1234567890123456, with 200.

**Cause:** llama.cpp's rule for a number without bounds allows 16 digits.

**Fix:** If a message has a longer integer, up to 64 subschemas of `response_format` get bounds of 64 bits, and free-form values a recursive schema with them. The truncated form of a still larger integer is a violation, as is that of any integer in a call on llama-server. Still open: such a call fails instead of having the whole integer (K431), and the grammar still cuts an integer that no message has as consecutive digits, one in further subschemas, and a `number` with a maximum.

**Test:** `tests/node/test_long_integers.py`. The open part is in `tests/known_issues/test_engine_finds.py`.

**Cost:** An intended integer that equals a truncated form is a violation too, such as 10^15 in a call if a message has 10^18.

**Failed attempts:** Both engines refused the bound 2^63 - 1, which they take for no bound. Bounds in tools lengthened the prompt (K431), and withholding the answer for the check ended streaming (K432).
