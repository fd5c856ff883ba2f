"""A dead router had many running requests with large prompts."""

import asyncio
import math

from hearthline.store import keys
from hearthline.testbed.simulator.journal import SimulatedStore
from tests.support.background_requests import (
    create_uniform_metro,
    list_runs,
    read_records,
    submit_background,
)
from tests.support.expected_failures import check_setup
from tests.support.journal_simulation import run_script


def count_runs_after_adoption(monkeypatch, request_count, read_bytes_per_s):
    """Kill the owner of requests with prompts of 1 MB, and return the count of engine runs."""
    home_count = max(6, math.ceil(request_count / 8))
    monkeypatch.setattr("hearthline.store.values._MIN_COMPRESSED_BYTES", 1 << 30)
    cluster, transact = create_uniform_metro(home_count, 2), SimulatedStore.transact
    owner_id, busy_until = next(iter(cluster.routers)), 0.0

    async def limit_read_rate(store, transaction):
        nonlocal busy_until
        result = await transact(store, transaction)
        if size_bytes := sum(len(e.value) for e in result.entries if e.key.startswith(keys.WORK)):
            now = cluster.runtime.get_time()
            busy_until = max(busy_until, now) + size_bytes / read_bytes_per_s
            await asyncio.sleep(busy_until - now)
        return result

    async def kill_owner():
        for _ in range(request_count):
            record = await submit_background(cluster, owner_id, 1200, label="x" * 1_000_000)
            check_setup(record.request_id, "every request to be accepted")
        await asyncio.sleep(2)
        await cluster.kill("router", owner_id)
        await asyncio.sleep(80)

    monkeypatch.setattr(SimulatedStore, "transact", limit_read_rate)
    run_script(cluster, kill_owner)
    check_setup(not read_records(cluster), "every request to finish")
    return len(list_runs(cluster))
