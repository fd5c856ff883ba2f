# K288: A restart during etcd's space alarm left the journal down

**Status:** fixed. The fix of [K90](K90.md) caused it, and no release had it.

**Found by:** an independent model-run test.

**Symptom:** etcd's file was full, a router had compacted, and all replicas restarted before the alarm was cleared. They stayed at "comparing its data with another replica's".

**Cause:** A comparison hashes at the current revision, which etcd 3.4 refuses if that is also the compacted revision. The alarm refuses the put that would advance it,
and only routers clear the alarm, which cannot reach a replica before its comparison.

**Fix:** In that case `supervisor/consistency.py` asks for revision 0, which means the current one, and accepts the hash only if etcd reports the expected revision.
Starts, rejoins, backups and `status` share this code. No comparison is skipped.

**Test:** `tests/journal/replicas/test_space_alarm.py`, with intact disks and with a damaged one, which is still replaced. The finder's script passes.

**Cost:** One more call of `etcdctl` for each hash in that state.

**Failed attempts:** None.
