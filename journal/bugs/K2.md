# K2: `force-recovery` dropped the end of the survivor's log

**Status:** fixed.

**Found by:** the project's records.

**Symptom:** The last acknowledged writes were lost although the surviving disk held them.

**Cause:** A follower learns of a commit only from a later message, and alone it never applies the rest of its log.

**Fix:** `supervisor/temporary_quorum.py` starts empty etcd processes with the identities of absent members, under a random peer authority. They elect the survivor, and are too few to elect anyone else without it.
etcd dials the peer URLs of its membership, so `HTTPS_PROXY` leads those to local ports. No file of etcd's is edited. The other replicas stop their etcd meanwhile.
If no quorum forms, the command keeps the committed entries and warns. By the code, that happens if etcd's members differ from `replicas`, or a peer's name no longer resolves.

**Test:** `tests/journal/replicas/test_forced_recovery.py`, and the strict form of the test in `test_restore.py` ([K81](K81.md)).

**Cost:** Disk for two more copies of the database while it runs. The disk is marked stale first, so after a failure only a repeat of the command, or a leader, brings it back.
Entries that the old cluster never committed are applied too, as any write with an unknown result may be.

**Failed attempts:** The first version lost the end of the log if all replicas shared a machine, and the others still held their ports.
`--force-new-cluster` discards the same entries. One hand-made Raft heartbeat would be much less code, but the peer protocol is no supported interface. Neither of these was built.
