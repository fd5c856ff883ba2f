# A start after a power cut

## Problem

A disk that has dropped its last 0.5 s looks like one that never had those writes ([K3](bugs/K3.md)). If its partner in those commits is absent, it forms a majority with a replica that lagged.
Only a router can then show the loss, by the last revision that it saw. Release 0.8.0 saved that every 0.2 s, so a fault that also ended the routers left a gap.
A power cut is that fault, and it is also when a disk that ignores fsync drops writes.

## Options

| Option | Cost | Result |
|---|---|---|
| The router syncs each revision before it answers | One more fsync in every commit | Rejected for the commit path |
| Every start of all replicas needs one more than a majority | Two of three replicas never restart by themselves, whatever the routers know | Rejected. The first supervisor failed that way |
| Wait 60 s for the further replica, and then start | A longer outage | It still loses the writes |
| Write each revision without fsync, and need the further replica only if the routers' machines have crashed | One `pwrite` for each batch. A power cut of the whole metro that also destroys a replica needs an operator | Chosen, as the default, for three replicas and five |

The file names the kernel that buffered it, by its boot ID. A killed router finds the same ID and its last commit. A router that stops in order syncs the file and marks it closed,
so a planned reboot of every machine needs only a majority. The rule is the existing one for routers that have lost their histories, with one more way to be unsure.

With every replica present, a start takes the same time under either setting: 1.1 s when empty, and 8.8 s with 300 MB. A bare majority serves after 6.5 s and 13.3 s if it may,
and otherwise not until another replica returns or the operator acts. With three replicas, one destroyed machine is enough for that; with five, two.

The default breaks "a majority and a router suffice" in this one case, and we accept that: the alternative is a silent loss of confirmed writes. `trust_disks_after_power_loss` restores the old behaviour.

## The time of a start

With 200 MB, a supervisor starts etcd three times: alone to check its log, in private to compare the data, and to serve. We expected the database's load to dominate. Of one start's 1.4 s, it took 0.6 s.
etcd also read all five files of its log (0.6 s), and decoded up to 10,000 entries since its last snapshot, which then were 160 MB. It now takes a snapshot every 2,000 entries, and keeps only the files since then. It still holds 5,000 entries for a slow follower.

After an hour of stored responses, the first token came 14.4 to 15.6 s after a kill of all replicas, on shared cores. With these settings and with gRPC, it came after 4.8 to 5.3 s, on seven cores of its own. Neither change was timed alone.
So no start was removed. Saving the third would need a proxy in front of etcd.

## More replicas help only if the longest log wins

Raft lets any majority elect, so of three present replicas, the two without the writes can overwrite the third. Only the most advanced majority therefore starts.
Release 0.8.0 ranked the replicas by a commit index that was up to 0.4 s old, which is longer than the lost writes. The supervisor now reads the last term and index from the log's file
(`replica/log_progress.py`), and a replica that has not read its own yet ranks first. After 15 s without an election, the others start in any case.

## What no design can close

- The routers that saw the writes are silent, and others answer. To wait for every router would let one dead machine stop the metro.
- One supervisor has stayed up, and its replica lagged. The journal then has an ordinary majority after the loss of a minority, and cannot wait for the absent replica, or it would tolerate no failure.

In both, a disk must lose synced writes at the moment at which the only other holder and the routers that saw them fail.

## A majority is enough again

Release 0.9.0 waited for an operator, against the brief's promise of a majority ([K1212](bugs/K1212.md)). The third option above is now the default, with 30 s.
Its loss needs a disk that ignores fsync, which the fault model excludes, and the routers' synced revision still reveals any rollback of more than 0.2 s.
