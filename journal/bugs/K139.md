# K139: llama-server ignored a schema that it could not compile

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A strict schema with `\d` or `maxLength: 5000` gave 200 and an object that it forbids.

**Cause:** llama.cpp generates without a grammar if that does not compile. Its converter also skips many keywords, such as a number's bounds and the siblings of
`$ref`, and it applies a pattern to a string's JSON text.

**Fix:** The agent rewrites each schema into a subset that compiles, and parses each pattern into llama.cpp's dialect without running it. It refuses what it
cannot enforce. At the end it checks the answer against the original schema, except for patterns, so a keyword that no grammar expresses gives either a valid
answer or a 400. 537 random schemas and 58 tools compiled on the real llama-server b9222 and Ollama 0.24.0, and the 103 complete answers among 143 more all
passed an independent validator.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** Schemas with unsupported keywords, which used to be ignored, get 400 if they have `strict: true` ([K271](K271.md)). An answer that fails the check has been
generated up to twice, and is not billed ([K267](K267.md)). Where a template passes a tool's string argument as raw text, llama-server may ignore its `pattern`, and no check sees
that; no such template was run.

**Failed attempts:** Refusing every keyword without a grammar would have refused ordinary models, such as one with a float between 0 and 1.
