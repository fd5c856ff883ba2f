# K523: the grammars of formats changed valid values

**Status:** fixed

**Found by:** an independent model-run test on real engines. Except for times, it was never released.

**Symptom:** With 200, the `email` `sean.o'brien@acme.com` became `sean.o.brien@acme.com`, an `ipv6` lost a group, and `PT1H5S` became `PT1H5M`. The `hostname` `db01` ran to the token limit.

**Cause:** The formats' patterns allowed only a subset of the valid values, so the model had to write another.

**Fix:** The agent writes the grammar itself ([the design](../structured-output.md)), and Ollama serves no schemas. A time has up to 24 digits of a fraction, and a leap second in any zone.

**Test:** The case "long fraction" of `tests/support/exact_answers.py`, on real engines and on their recordings; `tests/engines/test_grammar.py`

**Cost:** A second of 60 passes in any minute. Without a limit on the fraction, a model that would omit the offset repeats zeros until the token limit.

**Failed attempts:** With fractions of up to 18 digits, SmolLM2 wrote 18 zeros where it would have omitted the offset, so without a limit it would probably never end.
