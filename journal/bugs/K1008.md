# K1008: `home logs` could show a secret in a managed engine's arguments

**Status:** fixed

**Found by:** an independent model-run review

**Symptom:** An engine that prints its arguments at its start showed them to the operator.

**Cause:** The watchdog logs an engine's first output, which an operator needs after a failed start.

**Fix:** The values of `arguments` and `environment` are redacted from it.

**Test:** `tests/node/test_engine_log.py::test_output_has_none_of_the_homeowners_values`

**Cost:** Harmless values are redacted too. A secret that the engine prints in another encoding is not.
