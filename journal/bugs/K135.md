# K135: After a restore, one file billed a completion twice

**Status:** fixed.

**Found by:** an independent model-run test.

**Symptom:** A file had 227 tokens for a completion of 120.

**Cause:** Repeats were identified by request ID and `is_adjustment`. But a fetch within the hold is merged into the first record, so two
histories divide one total differently.

**Fix:** `cli/_usage_repeats.py` compares counts, and appends only the part that the exported records lack, as an adjustment.

**Test:** `tests/journal/test_usage_export.py::test_closed_stream_is_billed_once_in_whichever_history_it_is_fetched`.

**Cost:** The checkpoint keeps one record for each request whose first record shrank.

**Failed attempts:** None.
