# K537: `\w` in a pattern excluded letters outside ASCII

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** With Pydantic's `^[\w ]+$`, `José Müller` became `Josepson`, with 200. It was never released.

**Cause:** The grammar follows ECMA-262, as JSON Schema specifies, whereas Pydantic's `\w` is Unicode.

**Fix:** The agent writes the grammar itself ([the design](../structured-output.md)), and Ollama serves no schemas. `\w` has the letters of every script, in the grammar and in the validator.

**Test:** The case "accented letter" of `tests/support/exact_answers.py`, on real engines and on their recordings; `tests/engines/test_grammar.py`

**Cost:** A client that validates with JavaScript's `\w` gets a validation error for `José`, instead of a changed name.

**Failed attempts:** None. The wider class was not applied to enforced schemas: a request does not name its dialect, and `José` would violate the same schema for a JavaScript client.
