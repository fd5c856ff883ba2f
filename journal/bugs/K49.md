# K49: A refusal without a journal takes longer than 800 ms

**Issue:** A refusal or a fetch can be late, by up to 11 s while the journal or a metro fails

**Workaround:** Allow for that in client timeouts

**Details:** With a slow journal, a refusal takes up to 1.8 s. During faults, a turn's or a repeat's 503 has taken 11 s. A turn's 429 for its tenant's limits waits for the read of its history, and a fetch from another metro, or one of many polls in a failover, can exceed its `wait` by 5 s.

**Status:** open

**Rank:** 3

**Found by:** the project's records

**Symptom:** The 503 takes up to 1.8 s.

**Cause:** The router waits for the timeout of the record's commit, which starts after the placement.

**Test:** `tests/simulator/test_refusal_times.py::test_refusal_without_a_journal_takes_at_most_800_ms`

**Failed attempts:** With `_CREATION_TIMEOUT_S` at 0.5 s instead of 1.5 s, the test passes, but six of `tests/simulator/test_first_grant.py` fail: requests that a slow commit would let complete are refused, also within their deadlines.
At 0.65 s, the next tick comes too late. When the refusal is due, the router cannot tell a slow journal from an absent one.
