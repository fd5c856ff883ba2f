# K298: on llama-server and Ollama, an answer can violate a strict schema's `format`

**Status:** open

**Found by:** an independent model-run test on real engines

**Symptom:** Status 200 with the `date` 2023-02-29, or with an invalid `email` beside a `pattern`. `date-time` is affected too.

**Cause:** The grammar allows 31 days in any month, `_rewrite_string` prefers `pattern` to `format`, and `SchemaChecker` ignores `format`.

**Fix:** None. To try: check `format` in `SchemaChecker`, and give dates an exact pattern.

**Test:** `test_nonexistent_date_violates_its_format` in `tests/known_issues/test_engine_finds.py`, an expected failure without a real engine

**Cost:** None.

**Failed attempts:** None; no fix was attempted.
