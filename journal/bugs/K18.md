# K18: Format 1 ignores `store: false`

**Status:** open.

**Found by:** the project's records.

**Symptom:** Until the switch to format 2, such a text is kept for the whole retention, and a completed stream that its client closed is
billed only if it is fetched.

**Cause:** Both need values that routers of 0.6.0 cannot read.

**Fix:** None. Refusing these requests would fail clients in the middle of an upgrade. A key that schedules an ordinary delete, which 0.6.0
ignores, should work for the text.

**Test:** `tests/known_issues/test_storage.py`, expected to fail.

**Cost:** None.

**Failed attempts:** Nothing was built.
