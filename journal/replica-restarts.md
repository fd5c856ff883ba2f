# A replica's restart

## Problem

A restarted replica took 15 to 33 s to serve at the peak load, and 43 to 79 s if it had to copy the leader's database ([K1970](bugs/K1970.md)). With three replicas, a second fault meanwhile stops the metro.
Each start of etcd reads the whole database. The checks needed three starts: alone to replay the log, at a private address to compare the data, and at its own address to serve.
A copy added a fourth, because the first copy [kills etcd](damaged-replicas.md#options-for-the-snapshots). Each of up to seven hashes also stalled the other replicas ([K1976](bugs/K1976.md)).

## One process

The starts differed only in who could reach etcd. It reads its certificate files at each handshake, so each file is now a link to a certificate that only the supervisor trusts, until the check has passed.
The other side aborts each handshake before then, and no connection exists that would have to be closed.

| Option | Result |
|---|---|
| A link for the peers' certificate and one for the clients' | Chosen. It needs no change of routers or peers, so it works beside release 0.9.0 |
| Routers ignore a replica that its supervisor does not call a voter | Replicas are upgraded before routers, whose earlier release would not |
| Serve at once beside a leader, and compare afterwards | A replica with wrong data would answer for a few seconds |
| A proxy in the supervisor | Every commit would pass through Python |
| Check the log in Python | That needs etcd's CRC-32C over up to 128 MB, and a second reader of its format |

Without TLS there is no clients' certificate, so that configuration still restarts etcd once. A new peer epoch also needs a restart, because etcd reads its authority only once.

The first version read etcd's metrics over TLS, and passed every test. It hung with any real host name ([K2232](bugs/K2232.md)).

## The scan

It now runs while etcd loads. etcd writes only to free pages, and reuses a page after two commits, so a slow scan can see false damage. Only a scan of the stopped etcd marks a disk as damaged.

## One copy

The first copy kills etcd, because a suspension can come too late to protect this replica's data. That protection is not needed if a majority of independent databases is equal without this one.
So a replica that is over 4,500 entries behind compares those first, and then lets etcd be suspended instead. The copy is still scanned, and its source compared again, before it is installed.

## The comparison

etcd applies no write while it hashes. The supervisors now hash the files, in the read transaction that the scan also uses. A leaf's keys and values have no gaps, so a CRC-32 over each page's data is independent of the pages' layout, and takes no step for each entry.
Equal hashes end a comparison. In any other case etcd's hash decides as before, so no disk is discarded because of the new one.

## Measurements

`scripts/journal-benchmark load --requests-per-s 600 --line-share 0.5 --size-mb 120` kills a follower and restarts it, with about 250 MB in use. The three replicas and their five clients shared four saturated cores of a busy machine.
Each row is one run of each version, one after the other on the same cores.

| Absence | Until it serves: before, after | Commits over 100 ms in the last two thirds of the run: before, after |
|---|---|---|
| 10 s | 21.5 s, 11.6 s | 20%, 8% |
| 45 s, which needs a copy | 29.5 s, 17.3 s | 26%, 15% |

Those cores had slow commits also without a fault. An earlier pair with the longer absence, on different cores, took 35 and 9.4 s, and the new version's slowest commit then took 148 ms.
`site-loss` and the soak were not repeated at full size with this change.

`scripts/journal-faults --disk-faults` passed 48 rounds with 46 bad disks, and lost none of 54,070 writes.
