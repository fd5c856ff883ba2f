# K101: A replaced machine and its successor evicted each other

**Status:** partly fixed

**Rank:** 3

**Issue:** A replaced replica that boots again can evict its successor once

**Workaround:** Update every replica's configuration first

**Found by:** an independent model-run test.

**Symptom:** When the old machine booted again, each removed the other about every 2 s.

**Cause:** A stale disk removed any member of its name.

**Fix:** A disk that a later one has superseded does not rejoin if the serving replica's file lists its name at another address. Its reports no longer stand for the successor's.

**Test:** `tests/journal/replicas/test_membership.py`. The remainder has no expected failure yet. It needs four real replicas, of which two race for one name.

**Cost:** None. Until the other replicas have the new address, the old machine can still displace the new one once.

**Failed attempts:** None.
