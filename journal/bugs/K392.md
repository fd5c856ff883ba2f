# K392: Queued prompts left their tenant's share of the journal

**Severity:** availability

**Issue:** One tenant's running requests, or its outcomes from before a router's restart, can fill a small journal. Other tenants then get 503

**Workaround:** Raise `quota_bytes`

**Details:** The outputs of one tenant's running interactive requests, up to 4 MiB each, can fill a small journal, so that other tenants get 503. A restarted router also omits a tenant's earlier outcomes from its share.

**Status:** partly fixed. A restarted router forgets the outcomes that it wrote.

**Found by:** an independent model-run test

**Symptom:** One tenant's flex prompts that waited for longer than `retention_s` filled the journal to 90%, and every other tenant got 503.

**Cause:** The count of prompts decayed over `retention_s`, although a prompt stays until its request ends. Adopted prompts were never counted.

**Fix:** The count is exact. A router adds a prompt when it creates or adopts the request, and removes it when it stops owning the request.

**Test:** `tests/simulator/test_journal_shares.py::test_queued_prompts_count_until_their_requests_end`

**Expected failure:** `tests/simulator/test_journal_shares.py::test_tenant_whose_outcomes_fill_its_share_stays_refused`

**Cost:** The first version caused [K445](K445.md). A restarted router still forgets the outcomes that it wrote.

**Failed attempts:** None.
