# K1357: A schema outside `$defs` crashed the worker

**Status:** fixed

**Found by:** an independent model-run test on real processes

**Symptom:** A `$ref` to `#/components` with an unknown format got a 400 about CPU time.

**Cause:** Only the members of known keywords were normalized.

**Fix:** As for [K1351](K1351.md). A worker that is killed now moves its request.

**Test:** `tests/engines/test_schema_dialects.py::test_forced_call_has_every_valid_value_and_no_other`

**Cost:** None.
