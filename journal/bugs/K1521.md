# K1521: A large `text.format` was repeated as plain text

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** LangChain's structured output raised on a completed answer.

**Cause:** A setting above 2 KiB was dropped from the `response`.

**Fix:** The format keeps its type, name and `strict`, with an empty schema.

**Test:** `tests/api/test_responses.py::test_large_format_is_repeated_without_its_schema`
