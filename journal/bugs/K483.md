# K483: a schema with eight integer fields crashed Ollama

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** A `response_format` with eight fields of type `integer` or `number` got `engine_crashed`. It was never released.

**Cause:** The fix of [K415](K415.md) gave every such field bounds of 64 bits. Their rule grows with the square of the digits, to about 8,100 bytes, and the estimate was 5,850. The estimate sizes Ollama's buffer, and its runner crashes on a truncated grammar.

**Fix:** The estimate is quadratic in the length of each bound.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** A `response_format` reaches the limit on its grammar at about 110 integers with bounds of 16 digits, instead of 150.

**Failed attempts:** None.
