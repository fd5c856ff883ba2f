# K336: A restore returned a deleted response that was unfinished in the backup

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Such a response was served again with its instructions and metadata.

**Cause:** The repeat of the delete ([K91](K91.md)) found no outcome yet, and counted as done. The 410 outcome that was written later kept those fields.

**Fix:** A repeat stays pending while the request has a record, and an answer about an unfinished request consults the logs of deletes too.

**Test:** `tests/simulator/test_erasures.py::test_delete_of_a_request_that_is_unfinished_in_the_backup_holds`.

**Cost:** One more read for each repeated delete.

**Failed attempts:** None.
