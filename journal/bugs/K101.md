# K101: A replaced machine and its successor evicted each other

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test.

**Symptom:** When the old machine booted again, each removed the other about every 2 s.

**Cause:** A stale disk removed any member of its name.

**Fix:** A disk that a later one has superseded does not rejoin if the serving replica knows its name at another address. That is the address from which the successor reports, or else the configured one.
Its reports no longer stand for the successor's. A disk with data never removes a voter of another name.

**Test:** `tests/journal/replicas/test_membership.py::test_replaced_machine_that_runs_again_leaves_its_successor_alone`

**Cost:** None. If the successor's supervisor is down and every file has the old address, the old machine is the configured one, and rejoins.

**Failed attempts:** None.
