# K325: a property named `$ref` got an engine's internal error

**Status:** fixed

**Found by:** a reading of the code by an independent model-run test, confirmed on both real engines

**Symptom:** A schema with such a property, or with that key in a `const` or `enum`, got 400 with a message such as `type must be string, but is object`, even without `strict`.

**Cause:** llama.cpp takes every key `$ref` in a schema for a reference.

**Fix:** A strict schema gets a 400 that names the cause. Any other is served without that property or keyword. A tool's `default` or `examples` with that key is omitted.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** None.

**Failed attempts:** None.
