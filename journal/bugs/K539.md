# K539: `properties: {}` allowed only the empty object

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** With 200, `{"k": "v"}` became `{}`, as in 0.7.0.

**Cause:** llama.cpp closes each object that has `properties` but no `additionalProperties`.

**Fix:** Such an object is open, except at a tool's top level, where it means a tool without parameters.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** In a tool, each such object adds `additionalProperties` to the prompt.

**Failed attempts:** None.
