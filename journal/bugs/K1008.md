# K1008: `home logs` can show a secret in a managed engine's arguments

**Severity:** minor

**Issue:** If a managed engine prints its `arguments` as it starts, the operator can read them in `home logs`

**Workaround:** Put secrets in `environment`

**Status:** partly fixed. The record of an engine's start now has only the names of the homeowner's options.

**Found by:** an independent model-run review

**Why it remains:** An operator needs an engine's first output to find the cause of a failed start.

**Test:** `test_record_of_a_start_has_no_value_of_the_homeowners_arguments`
