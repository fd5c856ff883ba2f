# K110: After a change of owner, two unrelated crashes failed a request

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Crashes at different points of the output gave `engine_crashed`.

**Cause:** An adopter did not know the first crash's position, and took that for the same one.

**Fix:** The record keeps the token count of each lost attempt.

**Test:** `tests/router/test_request_state.py::test_two_unrelated_crashes_fail_nothing_after_an_adoption`

**Cost:** None measured.

**Failed attempts:** None.
