# K282: One damaged database could spread to all three replicas

**Status:** fixed

**Found by:** an independent model-run test.

**Symptom:** One replica was down across an etcd snapshot (10,000 entries). After a power cut, two bits flipped in a second replica's database, and these two booted first.
The third, with the only good copy, was then called damaged and overwritten. Two stored completions gave 410, and `status` exited 0.

**Cause:** A leader sends its database to a lagging member as a Raft snapshot, which etcd installs unchecked. The comparison of hashes then counted that copy as an independent vote.

**Fix:** The kernel halts etcd when it has received a snapshot. The supervisor scans that file, compares the source with the other serving replicas, and only then lets etcd install it.
A refusal makes the others scan their own databases, so the damaged one stops and rejoins. A copy is no independent vote until it has equalled every other replica. See [the design](../damaged-replicas.md).

**Test:** `test_damaged_entries.py`, `test_missing_entries.py` and `test_database_file.py` in `tests/journal/replicas/`.

**Cost:** A replica that needs a snapshot votes later, by one more start of etcd, transfer, scan and comparison each. If two serving replicas differ and no scan shows why, the lagging one waits for an operator. Replicas need inotify.

**Failed attempts:** Release 0.8.0 scanned before elections, before another replica's start and after a snapshot, and remembered old values to compare. That missed a lost entry, a wrong revision and a replica that returned from a pause.
Two versions of it lost data ([K489](K489.md), [K511](K511.md)). We rejected these by reading:

- Letting a damaged member vote until an intact one leads. etcd has no voter that cannot lead.
- Keeping a copy and its source from serving. Two intact replicas would then wait for the third after each snapshot.
- Keeping a hard link to the database that a snapshot replaces. That file lacks the later writes, and etcd cannot merge two databases.
