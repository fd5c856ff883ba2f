# K88: A replica with a damaged log was elected without acknowledged writes

**Status:** fixed, except for damage within a log's last 0.5 s, which is [K3](K3.md).

**Found by:** an independent model-run test.

**Symptom:** One zeroed block in one log, beside a lagging replica, lost 60 requests. The intact replica then followed the short log.

**Cause:** etcd takes a zero length field for the end of its log, and starts. The supervisor took a start for proof of a whole disk.

**Fix:** A voter records `durable_index`, a commit index that etcd has synced. Before each start, etcd replays its log on private ports under a random
peer authority (`supervisor/isolation.py`), and must reach that index. Otherwise it does not start, and rejoins once there is a leader.
The index is in `state.db`, whose own rollback the witnesses detect.

**Test:** `tests/journal/replicas/test_damaged_disks.py`, and truncated logs in the recovery model, which loses a write without the rule.

**Cost:** etcd loads its database once more at each start. A replica commits an empty entry after a write that no other follows. The first start after an upgrade has no index to check.

**Failed attempts:** None was built. We rejected the recorded `position` as the bound: etcd reports a commit index before it syncs it, so an intact disk would
look damaged after a kill. The index counts only after a later fsync. We also rejected parsing etcd's start-up log, which is no interface.
