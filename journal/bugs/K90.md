# K90: A replica with a damaged database answered clients

**Status:** fixed

**Found by:** an independent model-run test.

**Symptom:** After a restart with one flipped bit, a quarter of the fetches of a stored completion gave 410. With a damaged revision, a replica failed conditions that the others passed, and then reported existing keys as absent.

**Cause:** etcd and SQLite verify no page, and a router believed one replica. A value's checksum covers neither its revision nor a missing entry.

**Fix:** Every value has a checksum of its key and itself. A second replica confirms each read and each condition, except the success of a plain stream's two commits. With SQLite, a second index does.
A replica scans its database and compares its hash before it serves, and periodically. [The design](../damaged-replicas.md) has the options and the remaining case.

**Test:** `test_missing_entries.py`, `test_damaged_entries.py` and `test_damaged_disks.py` in `tests/journal/replicas/`, and `test_etcd_client.py` and `test_sqlite_faults.py` in `tests/journal/`.

**Cost:** One local read on a second replica for each batch that reads or has conditions. A router that reaches only one replica of several gets no such result, and while two replicas differ and the third is down, the affected reads give 503.
SQLite writes one more index.

**Failed attempts:** `--experimental-initial-corrupt-check` was rejected unbuilt: it cannot tell which side is damaged, and skips peers that have compacted further.
The first comparison of hashes hung when a peer restarted, because `etcdctl` retries until its timeout. The call now ends when that member's metrics stop.
Release 0.8.0 compared only values without a checksum with other replicas, and accepted them if none answered.
