# K90: A replica with a damaged database answered clients

**Status:** partly fixed. Damage that appears while etcd serves is read until the next comparison, and for as long as no majority is up to outvote it.
Worse, a damaged leader can copy its database to a lagging replica, and the two then replace the intact one, which loses data: [K282](K282.md), open.

**Found by:** an independent model-run test.

**Symptom:** After a restart with one flipped bit, a quarter of the fetches of a stored completion gave 410.

**Cause:** etcd verifies no stored value, and only `status` compared the replicas.

**Fix:** A restarted replica first runs etcd on a client port that routers do not know, and compares its hash with another replica's (`supervisor/data_check.py`).
Only then does it restart at its address. It repeats the comparison about every 30 s, or every 100 times its duration. If a majority agrees on other data, it archives its own and rejoins.
A rejoin and a backup first compare their source with another replica.

**Test:** `tests/journal/replicas/test_damaged_disks.py`. The remainder is an expected failure in `tests/known_issues/test_replicas.py`.

**Cost:** One more start of etcd for each start of a supervisor, and hashes of two databases for each comparison. A member applies no write while it hashes, so members hash in turn.
Two replicas that start with different data both wait for a third. A replica now needs `etcdctl` to start.

**Failed attempts:** `--experimental-initial-corrupt-check` was rejected unbuilt: it cannot tell which side is damaged, and skips peers that have compacted further.
The first version hung when a peer restarted during its hash, because `etcdctl` retries until its timeout. The call now ends when that member's metrics stop.
