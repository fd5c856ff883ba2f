# K1212: a majority stayed down after a power cut

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** With two intact replicas and both routers back, requests still got 503 after 75 s.

**Cause:** A bare majority waited for an operator if the routers had lost power too.

**Fix:** It waits 30 s for a further replica, and then starts against the revision that the routers have synced, which is at most 0.2 s old. An older copy of a disk is still detected.

**Test:** `tests/journal/test_recovery_rules.py`

**Cost:** If a disk drops its last 0.2 s of synced writes in that cut, the only other holder stays away for 30 s, and the third replica lagged, those writes are lost ([K3](K3.md)).

**Failed attempts:** Syncing the routers' record before each reply would close that, and would put a router's disk into every commit.
