# K1343: A nullable field got an invented value

**Status:** fixed

**Found by:** an independent model-run test on real processes

**Symptom:** For zod 3's `nullable: true`, the model's null became a phone number.

**Cause:** The grammar did not know OpenAPI 3.0's keyword.

**Fix:** It becomes an `anyOf` with null.

**Test:** `tests/engines/test_schema_dialects.py::test_forced_call_has_every_valid_value_and_no_other`

**Cost:** None.
