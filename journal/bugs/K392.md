# K392: Queued prompts left their tenant's share of the journal

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** One tenant's flex prompts that waited for longer than `retention_s` filled the journal to 90%, and every other tenant got 503. A restarted router also forgot the outcomes that it had written.

**Cause:** The count of prompts decayed over `retention_s`, although a prompt stays until its request ends. Adopted prompts were never counted, and the counts of outcomes were only in memory.

**Fix:** The count of prompts is exact. While a tenant's outcomes exceed a twentieth of a router's part of the quota, the router stores that count in the journal every second, and its next process continues it.

**Test:** `tests/simulator/test_journal_shares.py::test_queued_prompts_count_until_their_requests_end` and `test_tenant_whose_outcomes_fill_its_share_stays_refused`

**Cost:** The first version caused [K445](K445.md). A router that never returns takes its counts with it.
