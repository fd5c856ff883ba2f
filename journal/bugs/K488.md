# K488: on Ollama, a whole call ended with `length`

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** A call that an emoji followed had the finish reason `length`, on which the SDKs' parsers raise. It was never released.

**Cause:** The last fix of [K396](K396.md) reported any lost text as a truncation.

**Fix:** That part is undone for an answer with a call.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** Nothing shows that text beside a call is incomplete, which is the open part of K396.

**Failed attempts:** None.
