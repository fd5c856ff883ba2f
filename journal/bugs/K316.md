# K316: A metro whose keys have all expired stays unsettled

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A metro got weight 0 while it held one key. After that key's expiry it still showed `has earlier keys`, and once it stopped, 10 of 10 new keys got 503. By the code this lasts 2 x (1 h + `retention_s`).

**Cause:** `TableReplica._settle_routing` never calls `has_claims` again once `routing_times` is stored.

**Fix:** It looks again every 10 s of journal time. Buckets needed no change: each is deleted with the last batch that wrote it.

**Test:** None. Its test was deleted when idempotency keys and the forwarding table were redesigned.

**Cost:** One read for each router every 10 s while its metro is not settled.

**Failed attempts:** None.
