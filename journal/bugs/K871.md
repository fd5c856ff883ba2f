# K871: A count omitted the tool calls that the template ignores

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With SmolLM2's template, a request with one earlier call had a count of 43 and a usage of 100. With 14 calls, `truncation: "auto"` removed nothing, and the request got 400. No release had this feature.

**Cause:** The agent writes such calls into the text, and the router rendered the template without them.

**Fix:** The router probes the template with one call. If that is omitted, a request with calls has no exact count: `input_tokens` gets 400 with the cause, and a truncation uses the estimate.

**Test:** `tests/api/test_prompt_sizes.py::test_calls_that_the_template_omits_are_estimated`

**Cost:** Such a truncation removes more than it has to.

**Failed attempts:** None. An exact count would need the agent's choice of a call syntax, which depends on the engine's tokenizer.
