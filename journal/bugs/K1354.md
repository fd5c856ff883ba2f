# K1354: Invalid times and host names passed validation

**Status:** fixed

**Found by:** an independent model-run test on real processes

**Symptom:** `10:15:60Z`, and a label of 65 characters, were delivered.

**Cause:** The formats' patterns were too wide.

**Fix:** Second 60 needs 23:59 UTC, a label has at most 63 characters, and a host name 253.

**Test:** `tests/engines/test_schema_dialects.py::test_value_outside_its_format_is_invalid`

**Cost:** A leap second needs an offset of whole hours. An answer with a `hostname` is streamed after its validation.
