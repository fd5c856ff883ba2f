"""Fills a benchmark's journals to the size that hours of its load would give them.

A journal keeps about 150 s of outcomes and 5 minutes of claims, so its size is steady after ten
minutes. The filler has their number and size, under keys that no router reads. It weighs on etcd's
commits, snapshots and restarts as they do, but gives the archiver no work.
"""

import asyncio
import contextlib
import os
from collections.abc import Sequence

from hearthline.journal.stores import open_store
from hearthline.store import keys
from hearthline.store.interface import Store, StoreUnavailableError, Transaction
from hearthline.testbed.cluster.launcher import Cluster
from hearthline.testbed.workload.bodies import Request

_PREFIX = keys.PREFIX + b"testbed-filler/"
_OUTCOME_AGE_S = 150
_OUTCOME_BYTES = 4000
"""An outcome's size with its record's and prompt's history. docs/storage.md has the total at 300/s.
"""
_CLAIM_AGE_S = 330
_CLAIM_BYTES = 100
_VALUES_PER_TRANSACTION = 250
_ATTEMPT_COUNT = 10


async def preload_journals(cluster: Cluster, requests: Sequence[Request]) -> None:
    plan = cluster.layout.plan
    rate = len(requests) / plan.scenario.duration_s
    keyed_rate = rate * plan.scenario.clients.idempotency_key_share
    # With a forwarding table, three metros vote on each key.
    voter_share = min(1.0, 3 / len(plan.metros)) if plan.scenario.forwarding else 0.0
    for metro in cluster.layout.metros.values():
        share = len(metro.homes) / len(plan.homes)
        sizes = [_OUTCOME_BYTES] * round(rate * share * _OUTCOME_AGE_S)
        sizes += [_CLAIM_BYTES] * round(keyed_rate * max(share, voter_share) * _CLAIM_AGE_S)
        config = cluster.configs.build_router_config(metro, metro.routers[0])
        store = await open_store(config.journal)
        try:
            for start in range(0, len(sizes), _VALUES_PER_TRANSACTION):
                await _write_filler(store, sizes[start : start + _VALUES_PER_TRANSACTION])
        finally:
            await store.close()


async def _write_filler(store: Store, sizes: Sequence[int]) -> None:
    puts = [(_PREFIX + os.urandom(24).hex().encode(), os.urandom(size)) for size in sizes]
    transaction = Transaction(puts=puts, is_bulk=True)
    for _ in range(_ATTEMPT_COUNT - 1):
        with contextlib.suppress(StoreUnavailableError):
            await store.transact(transaction)
            return
        await asyncio.sleep(0.5)
    await store.transact(transaction)
