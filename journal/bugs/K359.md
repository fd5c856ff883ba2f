# K359: a forced `tool_choice` was ignored by a template that renders no calls

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** With Granite 3.3's template, `required` and a named function got 200 with prose.

**Cause:** The template lists tools, so the agent took them for supported, but llama-server derives neither a grammar nor a parser from it.

**Fix:** A template that renders no calls supports tools only if the probe of [K356](K356.md) shows a grammar for them, as it does for LFM2.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** With such a template, `tool_choice: auto` gets 400 too.

**Failed attempts:** A probe with an invalid `pattern` also refused LFM2's tools, whose grammar ignores patterns.
