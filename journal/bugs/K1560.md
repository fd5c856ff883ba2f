# K1560: `up` from another installation reset a model's settings

**Status:** fixed

**Rank:** 3

**Found by:** the test that opens the recorded data of 0.9.0

**Symptom:** After `model add --context-tokens 8000`, a later `up` from another directory served a context of 32,768 tokens again.

**Cause:** The fake model's tokenizer is a file of the installation. When its path changed, `up` replaced the whole entry in the catalogue.

**Fix:** `up` changes only the fields that differ from those of its last run.

**Test:** `tests/migrations/test_data_files.py::test_state_directory_with_an_object_store_opens_whole`
