# K18: Format 1 ignored `store: false`

**Severity:** minor

**Issue:** In journal format 1, a closed stream is billed only at its expiry or fetch

**Workaround:** Upgrade the routers

**Status:** partly fixed. The text is erased. A closed stream is billed, but at its expiry instead of after 30 s.

**Found by:** the project's records.

**Symptom:** Until the switch to format 2, such a text was kept for the whole retention, and a completed stream that its client closed was
not billed.

**Cause:** Both used values that routers of 0.6.0 cannot read.

**Fix:** In format 1 such an outcome stays out of packs, and its delivery schedules the deletion of its key, which 0.6.0 ignores. Format 1
has one usage record for each request, so it cannot bill a part now and the rest at a later fetch. So the deferred usage stores the received
part, and the expiry bills it unless a fetch has billed the whole. If a router of 0.7.0 or earlier runs that expiry, nothing is billed. The same holds
for a cancelled stream whose complete receipt never arrives.

An earlier bill would need a second record at a later fetch, or would make that fetch free. A router of 0.6.0 drops `is_adjustment` when it
batches or exports, so the second record would look like a duplicate. The delay ends with the switch to format 2.

**Test:** `tests/simulator/test_stored_history.py` and `tests/journal/test_legacy_journals.py`; the open part in `tests/known_issues/test_storage.py`.

**Cost:** Two keys for each such request for about a minute. While a router of 0.6.0 runs, every other router looks for due texts.
A closed stream takes one more commit.

**Failed attempts:** None.
