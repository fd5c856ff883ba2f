# K529: the grammar truncated exponents and fractions

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** With 200, `1e-05` became `1e-0`, and 0.30000000000000004 lost its last digit. In JSON mode, it was never released.

**Cause:** llama.cpp's rule for a number allows no digit after an exponent's leading zero, and 16 digits of a fraction. No keyword of a schema changes that.

**Fix:** The agent writes the grammar itself ([the design](../structured-output.md)), and Ollama serves no schemas. It has JSON's own rule for numbers.

**Test:** The case "exponent with a zero" of `tests/support/exact_answers.py`, on real engines and on their recordings; `tests/engines/test_grammar.py`

**Cost:** Only the validator applies the bounds of a `number`.

**Failed attempts:** None. A check of fractions like that of [K415](K415.md) was rejected without a trial: it would fail each copy of a 17-digit float for an error below 1e-16. The agent's JSON grammar was not tried with a reasoning model, because it would replace the template's grammar for reasoning.
