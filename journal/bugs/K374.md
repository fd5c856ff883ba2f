# K374: After a restore, billing waited for every delete to be repeated

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With 10,000 to 20,000 logged deletes, the usage of a request made after a restore was exportable only after 89 to 112 s, instead of 30 s.

**Cause:** The loop that batches usage first repeated all logged deletes.

**Fix:** A restore repeats no log of deletes, because their markers are in the object store. Archived text is erased in a loop of its own.

**Test:** `tests/simulator/test_erasures.py::test_usage_is_exported_after_a_restore_while_deletes_are_erased`

**Cost:** None.

**Failed attempts:** None.
