# K540: the grammar renames an additional key that is a prefix of a declared name

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** With 200, the key `"nam"` beside the declared `name` becomes `"nam "`, as in 0.7.0.

**Cause:** llama.cpp's rule for additional keys excludes the declared names, but also their prefixes.

**Fix:** The agent writes the grammar itself ([the design](../structured-output.md)), and Ollama serves no schemas. An open object takes any other name, and the validator catches a repeated one.

**Test:** The case "prefix of a name" of `tests/support/exact_answers.py`, on real engines and on their recordings; `tests/engines/test_grammar.py`

**Cost:** Such an answer is withheld until it is validated.

**Failed attempts:** With each prefix declared as an optional property, Ollama kept `nam` directly after `name`, but still renamed it after another additional key. With the grammar of any object, as for [K530](K530.md), SmolLM2 answered a plain question with `{}`, so ordinary open schemas with required names would fail.
