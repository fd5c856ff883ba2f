# K185: An ordinary schema crashed Ollama's runner

**Severity:** availability

**Issue:** A flood of connections or requests can delay or refuse other tenants. So can long prompts on about a dozen homes. An ambiguous recursive schema can slow an engine's sampling to seconds for each token

**Workaround:** Set rate limits, and limit connections at the load balancer

**Status:** partly fixed. An ambiguous recursive schema can slow the sampling.

**Found by:** an independent model-run test

**Symptom:** `\d` in a pattern, or `maxLength: 5000`, killed the runner and restarted other tenants' streams.

**Cause:** The runner crashes on a grammar that does not compile. By its source, Ollama also truncates a grammar at 32 KiB or four times the schema's size.

**Fix:** The rewrite of [K139](K139.md), which also refuses left recursion, inverted counts and very large schemas. The agent pads the schema with a comment, so
that Ollama's buffer holds the grammar.

**Test:** `tests/node/test_structured_output.py`; `tests/node/test_real_engines.py`

**Expected failure:** `tests/known_issues/test_ambiguous_schemas.py`. It counts the parses of the schema that the engine gets: 16,384 after 14 opening brackets.
On llama-server with two CPU threads, those 14 tokens, forced with `logit_bias`, took 12.8 s in one run. With the test's unambiguous schema, 14 tokens took 0.7 s.

**Cost:** As for K139. An ambiguous recursive schema can still make sampling slow.

**Failed attempts:** None.
