# K538: the grammar dropped the items after `prefixItems`

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** With 200, `["a", 1, 2]` became `["a"]`. In 0.7.0 it became `[1, 2]`.

**Cause:** llama.cpp's tuples have a fixed length.

**Fix:** If `items` or `additionalItems` allows further items, the grammar allows each item's schema at any index. The check decides. If all those schemas are equal, the grammar is exact.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** Such an answer is withheld until it is checked, and items in a wrong order get `invalid_output`. If the schema is not enforced, they are delivered. With `strict: true`, a `pattern` or `$ref` in differing schemas gets 400, because nothing could enforce the pattern ([K548](K548.md)).

**Failed attempts:** None.
