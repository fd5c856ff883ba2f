# K316: A metro whose keys have all expired stays unsettled

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A metro got weight 0 while it held one key. After that key's expiry it still showed `has earlier keys`, and once it stopped, 10 of 10 new keys got 503. By the code this lasts 2 x (1 h + `retention_s`).

**Cause:** `TableReplica._settle_routing` never calls `has_claims` again once `routing_times` is stored.

**Fix:** The bug returned with votes: a claim outlasts its retention by two hours, for a request that is still running. Once its journal has had no unfinished request, a metro now settles when the retention ends.

**Test:** `tests/simulator/test_keys.py::test_metro_of_weight_0_settles_soon_after_its_last_key_has_expired`

**Cost:** One scan of the records every 2 s, for at most two hours after a change of the voters.

**Failed attempts:** None.
