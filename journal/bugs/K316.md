# K316: A metro whose keys have all expired stays unsettled

**Status:** open

**Found by:** an independent model-run test

**Symptom:** A metro got weight 0 while it held one key. After that key's expiry it still showed `has earlier keys`, and once it stopped, 10 of 10 new keys got 503. By the code this lasts 2 x (1 h + `retention_s`).

**Cause:** `TableReplica._settle_routing` never calls `has_claims` again once `routing_times` is stored. `has_claims` also counts any bucket, expired or not.

**Fix:** None yet.

**Test:** `tests/known_issues/test_metro_changes.py::test_metro_settles_once_its_journal_has_no_claim` (an expected failure). It replaces `has_claims`, so it covers only the first cause.

**Cost:** None.

**Failed attempts:** No fix has been attempted.
