# K1254: A corrupt expiry list kept `store: false` text

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A delivered text could be fetched 132 s later, and no expiry was scheduled.

**Cause:** A list that could not be decoded counted as empty.

**Fix:** The job then deletes each text that has neither an open bill nor an intact expiry. A corrupt list of archived outcomes is rebuilt from its log entry.

**Test:** `tests/archive/test_erasure.py::test_corrupt_expiry_erases_its_own_texts_and_no_other` and `test_corrupt_list_of_archived_outcomes_leaves_none_in_the_journal`
