# K1299: A null expiry of a key was ignored

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** A null `expires_in_seconds` gave 200, and changed nothing.

**Cause:** The API treated null like an omitted field.

**Fix:** Null gets 400.

**Test:** `tests/e2e/test_organization.py::test_bad_input_is_refused_with_its_field`
