# K373: with raw arguments, a `pattern` that the engine enforces was refused

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** With Qwen3-Coder's template, a strict tool with an array of patterned strings got 400.

**Cause:** The fix of [K326](K326.md) refused a `pattern` at any depth, but only a top-level string is raw text.

**Fix:** A `pattern` within an array or object argument is served if the probe of [K356](K356.md) shows that the engine compiles it.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** A tool that has a `pattern` is still refused if an argument is a `$ref`, or has a `pattern` in an `anyOf`, since the engine may take that for a string.

**Failed attempts:** None.
