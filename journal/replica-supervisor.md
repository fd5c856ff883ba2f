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
