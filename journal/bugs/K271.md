# K271: a schema without `strict` was strict

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** On llama-server and Ollama, a `response_format` without `strict` got 400 for `propertyNames`, which Pydantic writes for a dictionary with literal
keys. Release 0.7.0 answered it, and OpenAI's default for `strict` is false.

**Cause:** The fix of [K139](K139.md) made true the default.

**Fix:** A schema without `strict` is enforced if it can be, and otherwise treated as `strict: false`. Making false the default outright would have removed the
check of the answer from ordinary schemas, which would again give 200 for a violation.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** Such a schema is rewritten twice, and its answer is not checked. Unlike on OpenAI, an answer that violates an enforceable schema without `strict` gets
400. A strict schema with a lookahead, such as zod's email pattern, still gets 400.

**Failed attempts:** None.
