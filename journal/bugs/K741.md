# K741: A key from before an upgrade ran again after a loss of the journal

**Status:** fixed

**Found by:** an independent test, before the release

**Symptom:** A keyed request of 0.8.0 was migrated and archived, and then the journal was lost. Its repeat got a new ID, and both were billed.

**Cause:** A recovered journal rebuilds its claims from the body hash in each archived outcome's `RequestInfo`. The old formats stored that hash only in the claim, and the migration did not copy it.

**Fix:** The migration converts the claims first, and copies each one's hash and retention into its request.

**Test:** `tests/migrations/test_data_files.py::test_state_directory_opens_whole`
