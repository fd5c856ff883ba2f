# K446: Stored flex responses expire on a nearly full disk

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With 40 MiB free beside an SQLite journal, 159 of 200 accepted requests with prompts of 2 KB failed on an idle GPU.

**Cause:** The fix of [K424](K424.md) counted 360 bytes of growth for a response that shrinks the journal: it included the pending usage, which batching replaces,
and omitted the deleted record. Its allowance was a sixteenth of the remaining prompts only, so any growth stopped a batch before its end. The count also never decayed.

**Fix:** The count omits the pending usage, and credits the record and a sixteenth of each finished prompt. It decays over `retention_s`.

**Test:** `test_stored_flex_responses_with_short_outputs_run_on_a_full_journal` and `test_flex_queue_resumes_on_a_full_journal_after_its_outcomes_expire`
in `tests/journal/test_space.py`

**Cost:** A tenant can exceed its share by 300 more bytes for each queued request, until the usage is batched. Answers that do grow a full journal
still wait, and can fail with `no_capacity`, as in [K183](K183.md).

**Failed attempts:** None.
