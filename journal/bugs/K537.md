# K537: `\w` in a pattern excluded letters outside ASCII

**Severity:** wrong

**Issue:** On llama-server and Ollama, `\w` in an enforced `pattern` is ASCII, as in JavaScript but not in Pydantic, so the grammar changes `José`

**Workaround:** List the characters, as in `[\wÀ-ž]`

**Status:** partly fixed

**Found by:** an independent model-run test on real engines

**Symptom:** With Pydantic's `^[\w ]+$`, `José Müller` became `Josepson`, with 200. It was never released.

**Cause:** The grammar follows ECMA-262, as JSON Schema specifies, whereas Pydantic's `\w` is Unicode.

**Fix:** In a schema that is not enforced, such as a tool without `strict`, the grammar allows the matches of both dialects. Still open: in an enforced schema, `\w` is ASCII.

**Test:** `tests/node/test_open_schemas.py`. The open part is in `tests/known_issues/test_engine_finds.py`.

**Cost:** In a schema that is not enforced, `\w` also allows punctuation outside ASCII.

**Failed attempts:** None. The wider class was not applied to enforced schemas: a request does not name its dialect, and `José` would violate the same schema for a JavaScript client.
