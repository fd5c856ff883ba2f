# K415: the grammar truncated integers to 16 digits

**Severity:** availability

**Issue:** On llama-server and Ollama, an integer above 64 bits, or one of 19 digits unlike any of the request, gets `invalid_output`. [In a few cases](../../docs/engines.md#schemas) the limit is 16 digits

**Workaround:** Use a string

**Status:** partly fixed

**Found by:** an independent model-run test on real engines

**Symptom:** In JSON mode and in calls, the ID 1234567890123456789 became 1234567890123456, with 200.

**Cause:** llama.cpp's rule for a number without bounds allows 16 digits.

**Fix:** Up to 64 subschemas of a request get bounds of 64 bits, and free-form values a recursive schema with them. A tool's bounds stay out of the prompt ([K357](K357.md)). An integer after which the grammar allows no digit is a violation, unless the request has one like it ([K485](K485.md)). Still open: a larger integer fails, because the engine reads no larger bound. The limit stays at 16 digits in further subschemas, in a free-form raw argument, and in tools if the template's variable cannot be replaced.

**Test:** `tests/node/test_long_integers.py`. The open part is in `tests/known_issues/test_engine_finds.py`.

**Cost:** An intended integer of 19 digits unlike any of the request, such as 2^60, is a violation too. So is a model's endless repetition of digits, which SmolLM2 gave in 2 of 30 random requests. JSON mode took 2.5 s instead of 2.1 s without any grammar, for 53 tokens on a CPU.

**Failed attempts:** Both engines refused the bound 2^63 - 1, which they take for no bound. Bounds in tools lengthened the prompt (K431), and withholding the answer for the check ended streaming (K432). Bounds only for prompts with a long integer left computed ones truncated.
