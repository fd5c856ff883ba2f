# K268: one keyword removed a non-strict tool's other constraints

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With `additionalProperties: null` at a tool's root, or `required: true` or a `pattern` beside a property's `enum`, llama-server called the tool with
a value outside the `enum`. Release 0.7.0 did not.

**Cause:** The fix of [K139](K139.md) turned a whole subschema into a description after any error in it, and took a null keyword for an error.

**Fix:** A null keyword counts as absent, also in a strict schema. In a tool or `response_format` that is not strict, only the keyword that is invalid or has no
grammar is left out. A subschema is still left out whole if it is circular, nested too deeply, or allows no value.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** None measured on valid schemas, which take the same path as before.

**Failed attempts:** Parsing every keyword by itself blocked the agent for 0.8 s on a hostile schema. Now only an invalid subschema is parsed so, and that work
counts against the size limit.
