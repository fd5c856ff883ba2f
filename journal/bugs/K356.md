# K356: with some chat templates, llama-server built no grammar for `response_format`

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** With the templates of LFM2, Kimi K2 and GigaChat3, a 200 violated a strict `pattern`, and a stream delivered prose that was not billed.

**Cause:** llama-server b9222's handlers for those templates ignore the schema, and the agent assumed a grammar.

**Fix:** The agent has the engine render a prompt with a valid schema and with a dangling `$ref`, which it refuses only if it builds a grammar. Without one, the answer is withheld until it is checked, and a strict `pattern` gets 400. For about 75 real templates, that agreed with the grammar that the engine reported.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** With such a template, a stream's first token comes with its last, and a model that does not write JSON by itself gets `invalid_output`.

**Failed attempts:** None.
