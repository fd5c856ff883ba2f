# K1349: One keyword turned validation off

**Status:** fixed

**Found by:** an independent model-run test on real processes

**Symptom:** Without `strict`, a keyword that the validator could not load left the whole answer unchecked.

**Cause:** The error dropped the validator.

**Fix:** Only that keyword is removed. Patterns are translated where ECMAScript differs from Rust and Python.

**Test:** `tests/engines/test_schema_dialects.py::test_malformed_keyword_leaves_the_others_validated`; `tests/engines/test_schema_dialects.py::test_ecmascript_pattern_is_enforced`

**Cost:** None.
