"""Faults and rare events of idempotency claims, which a run of 15 s would otherwise never have."""

import asyncio
import contextlib
import random

from msgspec.structs import replace

from hearthline.claims.archive import get_slice_number
from hearthline.claims.records import StoredClaim
from hearthline.claims.sweep import ClaimSweeper
from hearthline.claims.table import TableState
from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.protocol.request_ids import parse_metro
from hearthline.store import keys
from hearthline.store.interface import Entry, StoreUnavailableError, Transaction, select_prefix
from hearthline.store.values import decode_value, encode_value
from hearthline.testbed.simulator.cluster import SimulatedCluster
from hearthline.testbed.simulator.scheduler import ProcessState

_MAX_CLAIM_COUNT = 1000


def forget_votes(cluster: SimulatedCluster, rng: random.Random) -> None:
    """Make a metro's claims like those of a recovered journal: only its own requests have one."""
    metro = rng.choice(list(cluster.journals))
    database = cluster.journals[metro].database
    if not (state_entry := database.entries.get(keys.CLAIM_STATE)):
        return
    lost_keys = [
        entry.key
        for entry in _list_claims(cluster, metro)
        if (claim := decode_value(entry.value, StoredClaim).claim)
        and parse_metro(claim.request_id) != metro
    ]
    state = replace(decode_value(state_entry.value, TableState), cluster_id=0)
    puts = [(keys.CLAIM_STATE, encode_value(state))]
    with contextlib.suppress(StoreUnavailableError):
        database.apply_transaction(Transaction(puts=puts, deletes=lost_keys, is_quota_exempt=True))


async def archive_claims(cluster: SimulatedCluster, rng: random.Random) -> None:
    """Let a router move its metro's claims to the object store, however recent they are."""
    simulated = rng.choice(list(cluster.routers.values()))
    router, metro = simulated.router, simulated.host.metro
    if simulated.process.state is not ProcessState.RUNNING:
        return
    sweeper = ClaimSweeper(router.store, router.objects, router.runtime, 0.0)

    async def sweep_slice(entry: Entry) -> None:
        await asyncio.sleep(rng.random())
        digest = bytes.fromhex(entry.key.removeprefix(keys.CLAIM).decode())
        with contextlib.suppress(StoreUnavailableError, ObjectStoreUnavailableError):
            await sweeper.sweep_slice(get_slice_number(digest))

    for entry in _list_claims(cluster, metro):
        simulated.process.start_task(sweep_slice(entry))


def _list_claims(cluster: SimulatedCluster, metro: str) -> list[Entry]:
    database = cluster.journals[metro].database
    return database.read_entries([select_prefix(keys.CLAIM, _MAX_CLAIM_COUNT)])
