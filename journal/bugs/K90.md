# K90: A replica with a damaged database answered clients

**Severity:** wrong

**Issue:** Damage that no checksum covers (a missing entry, a revision, a key written by 0.7.0, a key in SQLite's index, or a small value of 0.7.0 if the router reaches one copy) can give wrong answers; with etcd, until a majority outvotes its replica

**Workaround:** Use a file system with checksums

**Status:** partly fixed. No checksum covers a missing entry, etcd's revisions, or the keys and values under 512 bytes that 0.7.0 wrote. Damage that appears while etcd serves is read until a majority outvotes it:

- in such a value, if no other member answers the router within its try timeout. A router that has only the damaged copy cannot tell it from an intact one, and must accept it from a sole voter.
- in such a key or a revision. The comparison below takes that for an entry that has changed since.

With SQLite, a key that is damaged in the index reads as absent, and such a value has no second copy.

**Found by:** an independent model-run test.

**Symptom:** After a restart with one flipped bit, a quarter of the fetches of a stored completion gave 410.

**Cause:** etcd verifies no stored value, and only `status` compared the replicas.

**Fix:** A restarted replica first runs etcd on a client port that routers do not know, and compares its hash with another replica's (`supervisor/data_check.py`).
Only then does it restart at its address. It repeats the comparison about every 30 s, or every 100 times its duration. If a majority agrees on other data, it archives its own and rejoins.
A rejoin and a backup first compare their source with another replica.

Both stores also append a CRC-32 of the key and the value (`store/checksums.py`). A router repeats a transaction that has read a damaged entry on the next member, and otherwise fails it as unavailable.
SQLite returns an undecodable value. Earlier releases ignore what follows a zstd frame, so the format needs no gate.

A router compares each value without a checksum with other members' copies of the same key and revision (`etcd/cross_check.py`). If all that answer differ, it repeats the transaction on the next member.

**Test:** `tests/journal/test_checksums.py`, and `test_damaged_disks.py` and `test_damaged_entries.py` in `tests/journal/replicas/`. The remainder is an expected failure in `tests/known_issues/test_replicas.py`.

**Cost:** One more start of etcd for each start of a supervisor, and hashes of two databases for each comparison. A member applies no write while it hashes, so members hash in turn.
Two replicas that start with different data both wait for a third. A replica now needs `etcdctl` to start. Each value grows by 12 or 25 bytes.
A batch that reads a small value of 0.7.0 takes one more round trip, and a local read on each other member. This was not measured. While two members differ in it and the third is down, that read gives 503.

**Failed attempts:** `--experimental-initial-corrupt-check` was rejected unbuilt: it cannot tell which side is damaged, and skips peers that have compacted further.
Adding checksums to the old values was rejected unbuilt: a put changes the revision, on which the owners of requests and the expiry of claims depend.
The first version hung when a peer restarted during its hash, because `etcdctl` retries until its timeout. The call now ends when that member's metrics stop.
