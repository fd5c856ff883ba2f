# K12: A key runs again after its bucket is corrupt, or its metro is lost

**Status:** partly fixed: fixed for a corrupt bucket, and open after `forwarding set --lost`.

**Found by:** the project's records.

**Symptom:** A repeat ran and was billed a second time.

**Cause:** A corrupt bucket was read as an empty one.

**Fix:** Every key of a corrupt bucket gets 503 until all batches up to the bucket's revision have expired. The next lookup then deletes the
bucket. No batch overwrites it meanwhile.

**Test:** `tests/journal/test_claims.py`.

**Cost:** One key in 32,768 is refused for up to the retention.

**Failed attempts:** None.

**What remains:** No metro is asked for the keys of a lost one, so a repeat runs again. Only that metro knew its keys. Without a copy elsewhere, the
only safe answer is 503 for every key that it may have held, which is the state that `--lost` exists to end. No such copy was tried.
`tests/known_issues/test_metros.py::test_key_of_a_lost_metro_does_not_run_again` shows it.
