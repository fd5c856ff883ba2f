# K1340: A forced call of any object lost its arguments

**Status:** fixed

**Found by:** an independent model-run test on real processes

**Symptom:** With the parameters `{"type": "object"}`, a forced or strict call had the arguments `{}`.

**Cause:** The compiler closed every object without properties.

**Fix:** Only omitted `parameters`, or empty `properties` alone, mean no arguments.

**Test:** `tests/engines/test_schema_dialects.py::test_forced_call_has_every_valid_value_and_no_other`

**Cost:** None.
