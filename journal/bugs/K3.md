# K3: A rollback that no witness knows of

**Severity:** wrong

**Issue:** A disk that is rolled back can vote without acknowledged writes if its witnesses are all down, or if it loses only its last 0.5 s and no router remembers those commits. Otherwise the journal stops, but can have overwritten the only copy. A router's old witness file also passes for current if it could be neither written nor deleted

**Workaround:** If `JournalRegressed` fires, run `force-recovery` on the replica that was absent

**Status:** partly fixed. These remain:

- No router that remembers the lost commits answers, and no history shows the rollback. No fix is possible: the disks and messages are then those of a run without the commits, in which the majority must serve.
  A router saves its revision every 0.2 s, so a power cut that includes every router leaves that interval. Only an fsync on the router before each acknowledgement would close it, which was not built.
- The loss is detected, but the only copy is overwritten, if its replica runs in the same epoch beside a majority without the commits. At a cold start, that needs it to be left out of the election, by an index that is up to 0.4 s old or by the timeout.
- If the lagging replica keeps running in its epoch, which needs every supervisor to answer, routers that did not see the commits can raise the revision before the rolled-back one compares it. A router that saw them still refuses the journal, unless those writes came first.

**Found by:** the project's records.

**Symptom:** A disk that loses only its last 0.5 s, or whose witnesses are all absent, votes. With a lagging replica it forms a journal without acknowledged writes.

**Cause:** Witnesses learn a replica's history and index five times a second, not with each commit.

**Fix:** Routers know each commit that they acknowledged, and now send their latest revision with each witness request.

1. A restarted replica compares that with its own after its first commit, before it serves. If a majority is behind, it stores a regression.
2. Replicas pass a regression on and store it, and none runs etcd until a forced recovery or a restore. So an intact replica keeps its log, also one that was paused or cut off.
3. Without a leader, only a majority starts: those that run, then the most advanced. In a bare majority the longest log wins, so a cold start of all replicas heals without an operator.
4. A running replica that restarts etcd for a new epoch, without a leader and beside a peer that has not voted since its own start, also compares the revision before it serves.

**Test:** `tests/journal/replicas/test_unwitnessed_rollback.py`, `test_forced_recovery.py` and `tests/journal/test_recovery_rules.py`. The first remainder is an expected failure in `tests/known_issues/test_replicas.py`.

**Cost:** A regression stops the journal for every router until an operator acts. Without a leader, a replica can wait 15 s for a majority that runs but cannot elect one. Step 4 adds one restart of etcd before a bare majority serves again. A replica or router of 0.7.0 ignores the new fields, and takes no part in this.

**Failed attempts:** By reasoning only: a start cannot require a replica with the routers' latest revision. After an ordinary power cut that revision is in the uncommitted end of the logs, which etcd shows only after an election.
