# K549: an open object with a name outside ASCII lost its required members

**Status:** fixed

**Found by:** an independent model-run test on real engines. The fix of [K530](K530.md) caused it, and it was never released.

**Symptom:** For a Pydantic model with `extra="allow"` and the field `größe`, a plain question got `invalid_output` or ran to the token limit. With `strict: false`, it got 200 without the required members.

**Cause:** The grammar allowed any object, and neither engine shows a `response_format` to the model.

**Fix:** The grammar has the declared members again, and no others. A tool's prompt keeps the open schema.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** That part of K530 is open again. Its answers satisfy the schema, but lack additional members.

**Failed attempts:** None.
