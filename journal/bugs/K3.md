# K3: A rollback that no witness knows of

**Status:** partly fixed.

**Found by:** the project's records.

**Symptom:** A disk that loses only its last 0.5 s, or whose witnesses are all absent, votes. With a lagging replica it forms a journal without acknowledged writes.

**Cause:** Witnesses learn a replica's history and index five times a second, not with each commit.

**Fix:** Routers already refused a journal that is behind a commit that they saw, but the intact replica then joined it, and Raft overwrote the only copy.
Now a replica that hears of such a regression before it starts stays out, and `force-recovery` on it loses nothing. That needs a router that saw the commit, and an operator.
An intact replica that is already running is not protected.

**Test:** `tests/journal/replicas/test_forced_recovery.py`. The remainder is an expected failure in `tests/known_issues/test_replicas.py`.

**Cost:** While a router reports a regression, no restarted replica votes.

**Failed attempts:** By reasoning only: a start cannot require a replica with the routers' latest revision. After an ordinary power cut that revision is in the uncommitted end of the logs,
which etcd shows only after an election.
