# K508: Concurrent repeats of an idempotency key get a late 429

**Rank:** 3

**Issue:** Concurrent calls with one `Idempotency-Key` can wait over 800 ms for their 429

**Workaround:** Send one at a time

**Status:** open

**Found by:** an independent model-run test

**Symptom:** Five calls with one key, to a full metro 0.3 s away, get 429 after 0.3 to 0.92 s, as on 0.7.0. Under load on slow links it took up to 1.6 s.

**Cause:** A call whose key another call of that router has open counts as a query, because it may read a large outcome. It waits for one of its tenant's query slots, which the calls before it keep through their searches. Its 800 ms start after that wait.

**Fix:** None yet.

**Test:** `tests/api/test_gate.py::test_concurrent_repeats_get_their_busy_reply_within_800_ms`

**Cost:** None.

**Failed attempts:** A prototype released a repeat's slot after 50 ms. The expected failure then passed, but with a mock service that takes 0.9 s, all 32 repeats of a key ran at once instead of 16.
That weakens the bound on their reads of outcomes exactly when the journal is slow. By reasoning only: counting the wait would give 503 to forwarded repeats that now attach.
