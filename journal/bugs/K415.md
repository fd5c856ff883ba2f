# K415: the grammar truncated integers to 16 digits

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** In JSON mode and in calls, the ID 1234567890123456789 became 1234567890123456, with 200.

**Cause:** llama.cpp's rule for a number without bounds allows 16 digits.

**Fix:** The agent writes the grammar itself ([the design](../structured-output.md)), and Ollama serves no schemas. It allows any number of digits.

**Test:** The case "24 digits" of `tests/support/exact_answers.py`, on real engines and on their recordings; `tests/engines/test_grammar.py`

**Cost:** None.

**Failed attempts:** Both engines refused the bound 2^63 - 1, which they take for no bound. Bounds in tools lengthened the prompt (K431), and withholding the answer for the check ended streaming (K432). Bounds only for prompts with a long integer left computed ones truncated.
