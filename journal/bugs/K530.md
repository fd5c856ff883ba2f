# K530: the grammar closed open objects

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** With 200, additional members vanished from an object with `required` but no `properties`, or with `additionalProperties` beside a name such as `@type` or `größe`. It was never released.

**Cause:** The rewrite declared the required names, which closes an object in llama.cpp. It also closed objects with names that the engine might not compile beside additional keys.

**Fix:** The agent writes the grammar itself ([the design](../structured-output.md)), and Ollama serves no schemas. An open object takes any other name, also in an XML-style call.

**Test:** The case "accented name" of `tests/support/exact_answers.py`, on real engines and on their recordings; `tests/engines/test_grammar.py`

**Cost:** Such an answer is withheld until it is validated.

**Failed attempts:** The grammar of any object beside such names lost the required members ([K549](K549.md)). Passed unchanged, as in 0.7.0, four of six such schemas made llama-server return malformed JSON.
