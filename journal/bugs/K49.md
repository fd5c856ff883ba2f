# K49: A refusal without a journal takes longer than 800 ms

**Status:** open

**Found by:** the project's records

**Symptom:** The 503 takes up to 1.8 s.

**Cause:** The router waits for the timeout of the record's commit, which starts after the placement.

**Test:** `tests/known_issues/test_time_limits.py::test_refusal_without_a_journal_takes_at_most_800_ms`

**Failed attempts:** No fix was tried, for lack of time.
