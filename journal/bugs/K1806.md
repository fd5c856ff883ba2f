# K1806: a run of `generate` into another directory revoked every admin token

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** The distributed tokens were refused after the next push.

**Cause:** The fix of [K1375](K1375.md) compared the authority's signer list with the new directory's tokens.

**Fix:** The authority records the last output directory, and its list counts only for the same one.

**Test:** `tests/operations/test_fleet_file.py::test_only_a_run_for_their_own_directory_revokes_tokens`
