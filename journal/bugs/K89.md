# K89: Intact replicas left the group, until two of five disks held every write

**Status:** fixed

**Found by:** an independent model-run test.

**Symptom:** A full disk or a broken etcd program made a replica remove its member and set its data aside. Five voters shrank to two.

**Cause:** Any two exits of etcd, or two timeouts, counted as damage. Nothing bounded the removals.

**Fix:** An exit counts against the data only if the same etcd then starts from an empty directory on that disk, and the replica's addresses are free. A timeout never counts.
A rejoining replica first takes etcd's only learner slot, which serves as a lock. It removes a voter only if the quorum stays a majority of the configured replicas.
Otherwise its old member stays as a voter that is down, under an unreachable URL, and the next rejoin removes it. The data moves only after that.

**Test:** `tests/journal/replicas/test_membership.py`, and `tests/journal/test_concurrent_rejoins.py` for every order of two rejoins' calls, with and without new names. The recovery model checks that each write is on a majority of the disks.

**Cost:** An etcd that hangs on its data is no longer replaced without an operator. A supervisor that is paused before its removal can send it after another has taken its slot,
so each removes the member that was retired first.
Two that retired at the same moment could disagree on that order, and leave three voters of five. A member now first takes a pending number, as in the bakery algorithm, and no rejoin removes a voter while one is pending.
A supervisor that dies between the two calls leaves an extra voter that is down, until every replica votes.
A replacement with a new name first numbers its predecessor, and only a numbered voter is removed.
A rejoin also removes a retired voter that an earlier one has left, which `scripts/journal-faults` found as a sixth voter.

**Failed attempts:** Promoting the new member before removing the old one has no such race, but three replicas then have a quorum of three for a moment, and a lost disk in that moment needs an operator. We did not build it.
In 2,000 seeds the model never reached two overlapping rejoins, so only the test on real processes covers the bound.
