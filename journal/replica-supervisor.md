# The replica supervisor

## Problem

Raft assumes that a disk never forgets. Ours may come back empty or restored from an old copy. Kill C, let A and B acknowledge
some writes, kill both, roll B back and start B and C: plain etcd elects a leader and serves without those writes.

All figures are from real processes on etcd 3.4.23, unless they are the model's. The 32-core machine was shared, at a load average of 5 to 100.

## The first design, and why it failed

Releases up to 0.6.0 trusted no disk. With a leader, every restart discarded the disk and copied the database. Without one, the supervisors
parsed etcd's log, looked in it for the last commit of every router, copied a complete log to the others, and raised terms by 10 or 1,000.
Each independent check found a case that needed one more such edit.

- Two intact replicas of three never restarted once any router had restarted too, as after a site's power cut.
- A paused replica could return with commits that the group had discarded. etcd confirms every append below its commit index without
  comparing it. In `tests/journal/replicas/test_paused_replica.py`, release 0.6.0 leaves one voter without 198 acknowledged writes, and in the
  second test a serving majority without 65.
- 660 random rounds on real processes had found neither. Their one router stayed up, and saw every commit.

We had considered a new cluster ID to shut out the paused replica, and rejected it because the survivors must restart. That restart is the price of the present design.

## Options

| Option | Result |
|---|---|
| Trust every disk | Loses writes, as above |
| Wait for every replica | A majority is then not enough |
| Detect a rollback by a history that witnesses store, and otherwise leave etcd alone | Chosen. `replica/rules.py` and `state.py` have the rules |
| The same without a new peer authority (the gate) | The model loses writes in 2 of 300 runs in which only an absent replica may be a witness |
| The same without comparing histories | The model loses writes in 6 of 100 runs |

## Details that had alternatives

| Choice | Why |
|---|---|
| An epoch is a secret, from which each replica derives the authority and signs its own certificate, valid at any time | It is saved in one write with the incarnation, and a wrong clock cannot prevent a recovery |
| Epochs and generations rise to at least the wall time | After every disk is lost, nothing else orders the new journal after the one that an absent router remembers |
| No gate if every replica answered | No witness is absent, and the running members need not restart |
| The history is one row in SQLite | One fsync for each tick instead of two. A supervisor takes 0.035 cores, with three replicas and three routers |
| A separate process suspends etcd while the supervisor hangs | A kernel timer that kills the supervisor would turn every pause into a crash |
| Routers read the supervisors' addresses from a key. A supervisor that waits for a router also listens at etcd's client address | A router's file of 0.6.0 names only etcd, and a router that lost its own disk must still be able to answer |
| Half of the routers' machines, not a majority | With two machines, one dead one would cost 60 s. Any one witness exposes a rollback, so no two sets need to intersect |

## What the checks found in the new design

| Found by | Fault | Fix |
|---|---|---|
| The model, in 1 of 1,500 runs | **A lost write despite the gate.** A replica that was rolled back twice reported only the common prefix of its two branches, and so carried the new epoch to the gated replica | It reports the longest version of its history that it knows |
| Reading | The replica that had forked restarted before the gated one had rejoined. It was then stale, and no branch had a majority | A disk whose branch ran last may restart, and rejoins afterwards |
| Random faults, in 1 of 100 rounds | A new learner took its previous member ID from a lagging peer, exited, and hung at its restart | A stopped learner rejoins if there is a leader |
| The model, in 2 of 10,000 runs | A paused learner was removed as dead, and after resuming waited for its promotion | A learner checks every second that it is still a member |
| `journal-benchmark slow-disk` | After the transfer, p99 stayed at 0.6 to 1.6 s. An answer in flight moved a router back to the member that it had just left | Only a retry's answer changes the preference. p99 is 13 to 17 ms |

The model's first fault generator drew each phase independently, and found no loss in 500 runs even without the gate. It now favours two
majorities in a row that share only the rolled-back disk, and it checks the followers' committed entries as well as the leader's log.

## A slow disk

While a disk may be slow, the supervisor reads etcd's fsync histogram twice a second, which takes etcd 6 ms each time. Three samples above 30 ms, and a voter whose three
samples are all three times faster, cause a transfer. From 220 ms the followers' election timeout acted first. We expected an election storm when every
fsync takes 300 ms, against a timeout of 200 ms, and saw no election in 15 s. Probably a member that waits for its own disk counts no ticks.
The storm does follow once that leader is lost: see [K439](bugs/K439.md).

## Known gaps

- A start beside a silent replica or router waits the full 5 s. Release 0.6.0 restored a majority in 1.6 s, when it could.
- This design took a start of etcd for proof of a whole disk, and two exits for proof of damage. [K88](bugs/K88.md), [K89](bugs/K89.md), [K90](bugs/K90.md) and [K2](bugs/K2.md) have what replaced that.
- A learner's first start asks every member for its version. The slowest random rounds, 25 s with five replicas, match the delay that a paused member causes there.
- A learner of a restored cluster takes 5.6 s even for a small database. That matches etcd's request timeout, so probably the snapshot hides its first proposal.
- Outside the fault model, a fork can leave no branch with a majority. The operator then chooses one.
- The model has no snapshots, no unsynced writes and no supervisor of 0.6.0. The random faults on real processes do not partition the network.

## CPU time while idle

A replica with its supervisor used 0.14 cores without any router, and 0.17 with three routers' heartbeats (three replicas on three cores, load average 20 to 45).

| Cause | Change | Why no rule is weaker |
|---|---|---|
| etcd's metrics, 6.7 times a second, for the synced index | The status gives the commit index, and the log file's modification time shows a later write | The lag is the same two samples. Metrics stand in while a hash blocks the status |
| An empty commit by each replica, 6.7 times a second | Once a second, and whenever the latest write has no later entry | An entry only serves to sync the commit index before it |
| Metrics twice a second, for a slow disk | Every 4 s, until the supervisor's own fsync or any replica's sample is slow | The supervisor syncs the same disk five times a second |
| Metrics once a second, for the election timeout | Only without a recent commit, or with a raised timeout | Otherwise the result was always "no change" |

That gives 0.06 and 0.085 cores, against a goal of 0.05. With all four removed, 0.05 remain: 0.025 for Raft's heartbeats, and 0.025 for the ticks and their exchange.
One tick a second would save 0.017, but widens the time that no witness knows of, so we did not take it. The supervisor's profile is flat, and aiohttp has the largest share.

## A planned stop

Restarts 6 s apart lost the majority, because a restarted replica can take longer to vote. SIGTERM now waits until a majority of the others votes (`rules.may_stop`).
A wait without a limit would hang the shutdown of a metro, where the first replica never returns. So the wait ends if every replica that answers is stopping too,
after 10 s if too few answer, and after 60 s otherwise.

## The rules of a restart

While etcd runs, its supervisor extends a **history** on the same disk five times a second, and the witnesses store it.
A starting replica compares its history with theirs, and waits up to 5 s for those that are silent.

etcd then passes three stages, [in one process](replica-restarts.md) if it has TLS:

1. In isolation, it replays its log, and must reach the index that it had synced. The supervisor then scans its database.
2. With its peers but out of the routers' reach, it compares its revision with the routers' latest, and the hash of its data with other replicas'. If two differ, it waits for a majority to decide.
3. It serves. It repeats the scan, in place, and the comparison about every 30 s, or every 300 times their duration.

etcd restarts if it has neither passed a check nor become a voter after 60 s with a leader. That timeout doubles each time, and interrupts no scan or comparison.
Each write of a supervisor may take ten times the slowest replica's fsync, from 2 to 30 s.

Without a leader, only a majority starts step 2: the replicas that already run, and then those whose logs end last. The others wait up to 15 s for its election. An etcd that has stopped responding for 5 s does not count.
A replica that was running also compares its revision first, if the start shuts out an absent one. If that majority is behind the routers' revision, every replica that hears of it stops and keeps its data, and `JournalRegressed` fires.

If etcd fails, the supervisor tries it on an empty directory. If that fails too, as with a full disk or a broken program, the data is kept and the start retried.

A replica with a stale disk waits for a leader and **rejoins**: it copies the data as a new member, and votes once it has caught up.
No rejoin lowers the quorum below a majority of `replicas`.

If only a majority is present and none leads, it also needs answers from half of the routers' machines, or from one after 60 s.
A router that has lost its histories or its power counts only beside a supervisor that has stayed up since it voted.
The replica then shuts out each absent replica with a new TLS authority, because that one may be the only witness of a rollback. A returning replica is admitted if all histories agree.
Otherwise it rejoins, and so does the rolled-back one. Both keep their old data in `archived/`.

Allow twice `backend_quota_bytes` plus 2 GB of disk: a replica keeps its old data until the new copy is complete. etcd dies with
its supervisor, and is suspended while that hangs. The supervisor exits if etcd is killed.

If no candidate can win in time, the supervisors first [slow etcd's clock](bugs/K439.md). After ten further failed elections while a replica's fsyncs take longer than `election_timeout_ms`, each supervisor restarts etcd with a longer timeout.
Once the disks are fast again, they restart it in turn with the configured one. Unless a majority serves, a start on such a disk uses the longer timeout at once, and one that needs another's slow disk after 10 s.

SIGTERM stops a replica only once a majority of the others votes, so restarts that overlap keep the journal serving. It waits up to 60 s for replicas that are starting,
10 s for those that do not answer, and not at all if every other is stopping too. SIGINT stops it at once.

## Versions of etcd

The supervisor reads etcd's database and log files, and needs inotify. With TLS, 3.5.0 to 3.5.7 are refused, because they lack TLS 1.3. Avoid 3.4.16 and 3.5.1 in any case: they refuse deletes once their file is full.

## A forced recovery, and backups

The recovered replica becomes the only voter of a new etcd cluster, and the others rejoin, also those that return later. Until then, new writes are on fewer
disks than usual. Only writes that its disk lacks are lost. An index can be 0.4 s old, so these can include the last writes before the outage, even at the highest index.

To commit the end of its log, the command runs temporary members on the same machine, which needs disk for two more copies of the database.
It prints a warning if the log is damaged, or if those members cannot join, for example because a name in `replicas` does not resolve. It then keeps only what etcd can apply alone.

`backup FILE` writes a consistent snapshot of the running journal, from a replica whose hash equals a majority's. It holds prompts and outcomes, so only its owner can read it. Take one regularly,

An etcd backup with the store is an SQLite file, and needs twice the snapshot's size on disk while it is written. One without is a plain etcd snapshot.

Run `restore FILE --accept-data-loss`, even if the journal is intact. It creates an absent store from the backup, and never replaces an existing one.
It refuses a store that lacks the backup's history, such as the empty file of a restarted router, or one from an older backup. Move that away to use the backup's.

## Failover times and fault runs

These ran on real processes with etcd 3.4.23 and TLS on loopback. Three replicas and their client shared three cores of a 32-core VM, at a load average of 20 to 75.

| `scripts/journal-benchmark failover --trials 1`, under load | Empty | 300 MB (`--size-mb 220`) |
|---|---|---|
| Confirmed writes stall when the leader is killed; paused | 223 ms; 420 ms | 284 ms; 421 ms |
| An intact replica votes again | 0.6-0.8 s | 7.3-7.9 s |
| An empty one votes | 0.5 s | 5.3 s |
| Writes resume after all replicas were killed | 1.1 s | 8.8 s |
| Writes resume with a bare majority | 6.5 s | 13.3 s |

With five replicas, a paused one can delay another's rejoin by 25 s.

`scripts/journal-faults` kills and pauses replicas under load, and returns a minority with stale disks. `--disk-faults` adds damaged blocks, full disks and failed starts.
With `--disk-faults`, 44 rounds on 3.4.23 and 24 on 3.5.16 lost none of 95,455 acknowledged writes. An outage lasted 3 to 4 s at the median, and 10 s at worst.
With `--model --groups 600` it runs the recovery rules in a simulation of Raft, where all runs passed, with and without `--disk-faults`. That model has no snapshots and no loss of power.
