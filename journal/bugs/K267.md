# K267: a streamed answer that failed its schema check is free

**Issue:** A streamed answer that fails its validation is not billed

**Workaround:** Run vLLM without `--reasoning-parser`

**Details:** A streamed answer that fails its validation is not billed. That needs an engine that ignores the grammar, or a vLLM with `--reasoning-parser` whose model skips its reasoning.

**Status:** partly fixed. An answer that is streamed has an exact grammar, which a property test compares with the validator.

**Rank:** 2

**Found by:** an independent model-run test

**Symptom:** A stream whose schema no answer can meet delivered its JSON text and then an error, and was billed no tokens.

**Cause:** The check that [K139](K139.md) added runs after the output, and a failed request is not billed. With two homes, the first
answer was also delivered, as an abandoned attempt.

**Fix:** The schema's rewrite records whether its grammar is exact. If not, the node sets the trailing field `Events.is_provisional`, and the router
relays nothing before the outcome. The events still reach the router, so its stall timeouts and a home's rank work as before. With an exact grammar,
an answer no longer fails only because of a limit of the check: `1e999`, a lone surrogate, its depth or its step count.

**What remains:** An engine that does not apply the grammar still streams text before the failure. Closing that needs every validated answer withheld, or a bill for a failed request.

**Test:** `tests/simulator/test_schema_violations.py`, `tests/engines/test_validation.py` and `tests/engines/test_grammar.py`. The remainder is in `tests/simulator/test_schema_violations.py::test_streamed_text_that_violates_its_schema_is_not_free`.

**Cost:** A stream whose grammar is inexact gets its first token with its last.

**Failed attempts:** 7aa64cb ended a relayed stream at its first violation, and billed the text received. The script passed on both engines. We undid it, because it
needed exceptions in two promises: one untrusted home's word failed a request, and a failed request was billed. Refusing every such keyword beforehand would refuse
ordinary schemas, such as one with a float between 0 and 1.

For the remainder, we built a filter of about 50 lines that ends a relayed answer at a truncated integer, and sent it and K416's failure down the path for an answer that the engine aborts. The result is a billed completion with the finish reason `length`. It ran on two homes with the real llama-server:

| | Without it | With it | With the integer's digits withheld too |
|---|---|---|---|
| Stream with a truncated integer: billed prompt and completion tokens | 0, 0 | 160, 34 | 160, 15 |
| Stream with an unknown indentation | 0, 0 | 275, 8 | 275, 8 |
| Valid stream | 106, 21 | 106, 21 | 106, 21 |
| The truncated integer without streaming | 400 that names the cause | 200, from which a partial JSON parser reads the wrong ID | 200 with incomplete JSON |
| Failures among 20 requests without streaming for "a long numeric ID" | 6, not billed | 10, billed | 11, billed |

It closes both ways, but was not kept. A customer who never streams would lose the second attempt and the error's explanation, and pay for incomplete JSON that no higher `max_tokens` completes. Limiting it to streaming requests would close nothing: a background request that was read with `stream=true` also delivered its text unbilled. Only reasoned: withholding the output from the integer on fails if the integer comes last, and withholding it for prompts with a long integer misses a computed one and restores [K432](K432.md).
