# K28: Slow starts and rejoins beside a silent member

**Rank:** 3

**Issue:** A silent replica or router delays a replica's start by 5 s, or by 60 s if most routers are down

**Workaround:** Start every machine that you can

**Status:** open.

**Found by:** the project's records.

**Symptom:** A silent replica or router delays a start by 5 s, or by 60 s if fewer than half of the routers' machines answer. A paused replica can delay another's rejoin by 25 s.

**Cause:** The silent process may be the only witness of a rollback. The rejoin's delay is in etcd, which asks every member for its version.

**Fix:** None. Shorter waits would widen [K3](K3.md), whose fix also needs the routers' answers, and correctness comes before availability.

**Test:** An expected failure in `tests/journal/test_recovery_rules.py::test_bare_majority_with_one_router_starts_within_15_seconds`.

**Cost:** None.

**Failed attempts:** Waits of 0.5 and 15 s, and of none, lost no write in 300 runs of the model. Since no wait at all passed too, the model does not show their benefit.
Whatever the timeout, a witness that answers just after it is the same to the replica as a dead one, and the replica then votes with a rolled-back disk.
