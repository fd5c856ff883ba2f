# K358: a `format` that disagreed with its `pattern` failed every answer

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** zod 4.1's schemas for a local time or date-time always got 400 `invalid_output`.

**Cause:** The grammar follows the `pattern`, which forbids an offset, and the check of [K298](K298.md) required one.

**Fix:** Beside a `pattern`, the seconds and the offset of a `time` or `date-time` are optional. The date and the time must still exist.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** If the `pattern` allows it, such a value need not be RFC 3339.

**Failed attempts:** None.
