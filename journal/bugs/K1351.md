# K1351: A reference into a tuple was lost

**Status:** fixed

**Found by:** an independent model-run test on real processes

**Symptom:** A `$ref` to `items/0` allowed any value, or got 400 with `strict`.

**Cause:** The normalization renamed `items`, but not the pointers.

**Fix:** References are resolved in the schema as it was sent, and their targets are copied to `$defs`.

**Test:** `tests/engines/test_schema_dialects.py::test_forced_call_has_every_valid_value_and_no_other`

**Cost:** None.
