# K93: `force-recovery` stopped its replay after 1 s

**Status:** fixed.

**Found by:** an independent model-run test.

**Symptom:** With a long backlog of unapplied entries it exited 0 and lost half of the outcomes.

**Cause:** It waited for the applied index to reach a metric of the commit index, which is 0 without a leader.

**Fix:** The survivor gets a leader ([K2](K2.md)), and the snapshot is taken only after it has applied a new entry, and so every earlier one.

**Test:** `tests/journal/replicas/test_forced_recovery.py`, with an etcd that is stopped for most of its first seconds.

**Cost:** See K2.

**Failed attempts:** None.
