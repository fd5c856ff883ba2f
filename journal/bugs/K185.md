# K185: An ordinary schema crashed Ollama's runner

**Rank:** 2

**Issue:** A flood of connections, requests or long prompts can delay other tenants. So can an ambiguous recursive schema

**Workaround:** Set rate limits, and limit connections

**Details:** A flood of connections or requests can delay or refuse other tenants. So can long prompts on about a dozen homes. An ambiguous recursive schema can slow an engine's sampling to seconds for each token.

**Status:** partly fixed. An ambiguous recursive schema can slow the sampling.

**Found by:** an independent model-run test

**Symptom:** `\d` in a pattern, or `maxLength: 5000`, killed the runner and restarted other tenants' streams.

**Cause:** The runner crashes on a grammar that does not compile. By its source, Ollama also truncates a grammar at 32 KiB or four times the schema's size.

**Fix:** Ollama serves no schemas. For llama-server, the agent writes a grammar without left recursion or counts above 1,900.

**Test:** `test_schema_of_one_tenant_does_not_affect_another` in `tests/engines/test_real_homes.py`

**Expected failure:** `tests/engines/test_grammar.py::test_only_an_unambiguous_recursion_is_in_the_grammar`. After 14 opening brackets, llama-server has 16,384 parses of that schema. With two CPU threads, those 14 tokens, forced with `logit_bias`, took 12.8 s in one run, against 0.7 s with the unambiguous schema.

**Cost:** As for K139. An ambiguous recursive schema can still make sampling slow.

**Failed attempts:** A prototype multiplied the alternatives of one type along each path of a schema, and allowed any JSON beyond 64 parses. On llama-server, the 14 brackets then took 0.9 s instead of over 25 s.
But a string whose `pattern` has 1,000 alternatives still took 8.6 s for 14 tokens, without any recursion. And the unambiguous schema became inexact too, so it would lose its streaming and its deeper levels' grammar. It was not kept.
