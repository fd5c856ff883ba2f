# K435: a valid string became a value that the schema forbids

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** With XML-style calls, `[1]` for a string or an array of strings gave `invalid_output`, or an invalid array without `strict`.

**Cause:** The fix of K416 compared only the value's top-level type.

**Fix:** The agent converts the string only if the value satisfies the argument's schema.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** A value that depends on a `pattern`, or whose schema cannot be checked, stays a string.

**Failed attempts:** None.
