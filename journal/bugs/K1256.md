# K1256: A damaged log entry stopped the index

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** No later outcome left the journal, and no later delete was erased.

**Cause:** Indexing read the entry in every pass, and raised.

**Fix:** The journal's list of an entry's outcomes also has their layout, from which they are indexed. An entry that is damaged before it is applied is skipped, its segments are deleted, and the next entry archives its requests.

**Test:** `tests/archive/test_erasure.py::test_log_entry_that_is_damaged_before_its_indexing_loses_no_outcome` and the two tests after it

**Cost:** About 3 bytes of the journal for each archived outcome. If an entry is exported, then damaged, and only then applied, its usage is exported again. That needs an outage between the entry's creation and the next journal write.
