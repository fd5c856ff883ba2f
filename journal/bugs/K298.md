# K298: on llama-server and Ollama, an answer can violate a strict schema's `format`

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** Status 200 with the `date` 2023-02-29, or with an invalid `email` beside a `pattern`. `date-time` is affected too.

**Cause:** The engine's grammar allows 31 days in any month, `_rewrite_string` prefers `pattern` to `format`, and `SchemaChecker` ignored `format`.

**Fix:** `date` and `date-time` get exact patterns, with leap years. `SchemaChecker` checks all nine formats, so Ollama's tool calls are checked too. A `format` beside a `pattern` makes the output provisional, and so does `hostname`, whose pattern has no length limit.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** Such a stream's first token comes with its last. A `pattern` that contradicts its `format`, or a strict call on Ollama with a `date-time` that has no offset, now gets `invalid_output`.

**Failed attempts:** None.
