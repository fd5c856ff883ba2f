# Journal time

## Problem

Release 0.6.0 compared an outcome's wall time with the clock of whichever router ran the expiry. A router two hours ahead
deleted every outcome, and the retries were billed again. One outcome from the future blocked all later expiry. An outage
longer than the retention expired outcomes that nobody had been able to fetch.

## Options

| Option | Result |
|---|---|
| etcd leases | Not built: SQLite and the simulator have none |
| The median of the routers' clocks | Not built: wrong with one or two routers, and an outage still counts |
| A counter, with a table from store revisions to its values | Not built. It ages any key exactly, old ones too, but the table is rewritten with every step, and thinning it makes expiry late and bursty |
| A counter, whose value is stored in each expiry batch | Chosen |

The counter is read in the same transaction as the batch's contents. With the value from the last heartbeat, a router that
resumed from a long pause would have dated new outcomes before the pause. Writers of outcomes can use the heartbeat's value,
because their commit requires a live session.

The cost is that retention starts with the batch, up to 30 s after the outcome. Batches of 0.6.0 have no value. They age from
its last session, but by its wall-clock rule while it runs, or a long mixed deployment would fill the journal.

## Results

On real processes with libfaketime, one run each: a restart or a step two hours ahead, and a router two hours behind, lost 0 of 30
outcomes and repeated no keyed request. After an outage longer than the retention, 10 of 10 outcomes were readable.
`tests/simulator/test_journal_time.py` has the same cases.
