# K335: A router answered from another metro's backup that it had refused

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Fetches and deletes got a final 410, and the completions returned after the right restore.

**Cause:** The refusal stopped only the session. Reads need none.

**Fix:** `RequestJournal` reports no request or idempotency key as absent while a restore is unregistered, and raises an error that becomes 503. The lookups of keys by other metros and the check that settles a metro had the same mistake.

**Test:** `tests/journal/test_unregistered_restores.py::test_unregistered_journal_denies_no_request`.

**Cost:** A call for an ID that the journal lacks makes one more read.

**Failed attempts:** None.
