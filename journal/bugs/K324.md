# K324: an answer passed a strict schema through a `pattern` that nothing enforced

**Status:** fixed

**Found by:** a reading of the code by an independent model-run test, confirmed by a property test

**Symptom:** A value passed the grammar and the check, but violated its strict schema, if:

1. one member of `allOf` or `anyOf` named a property or a first item, and another had a `pattern` under `additionalProperties` or `items`;
2. the engine followed one alternative and violated a keyword that only the check covers, and another alternative had a `pattern`;
3. it matched two alternatives of `oneOf`, of which one had a `pattern`;
4. a `pattern` applied to a member of an `enum` or `const`, or to a property whose name the model wrote with an escape.

**Cause:** The check runs no `pattern`, and took each as satisfied, even where the grammar had not applied it.

**Fix:** Before a merge, each side's named members take on the other side's schema for unnamed ones. The rewrite records each alternative's grammar. A match that depends on a `pattern` counts only if the value satisfies every alternative whose grammar allows it, and in `oneOf` only if no other alternative may match. A pattern's prefix, lengths and characters are compared ([K368](K368.md)). An answer that cannot be verified counts as a violation, and a `pattern` within a constant gets 400 at once.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** With `strict: true`, some valid answers get 400 `invalid_output` after their generation, such as every answer for a `oneOf` of `^[0-9][a-z]$` and `^[a-z][0-9]$`. Two different patterns for one member get 400 too. Without `strict`, an answer that cannot be verified is still served.

**Failed attempts:** None.
