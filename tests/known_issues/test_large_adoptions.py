"""A dead router had many running requests with large prompts."""

import asyncio

from hearthline.store import keys
from hearthline.testbed.simulator.journal import SimulatedStore
from tests.support.background_requests import (
    create_uniform_metro,
    list_runs,
    read_records,
    submit_background,
)
from tests.support.expected_failures import check_setup, expect_failure_if
from tests.support.journal_simulation import run_script

READ_BYTES_PER_S = 3e6


@expect_failure_if("has_many_prompts", "K121: a claim waits for the read of its prompt")
def test_attempts_with_large_prompts_survive_their_router(monkeypatch, has_many_prompts):
    monkeypatch.setattr("hearthline.store.values._MIN_COMPRESSED_BYTES", 1 << 30)
    cluster, transact = create_uniform_metro(6, 2), SimulatedStore.transact
    owner_id, request_count = next(iter(cluster.routers)), 48 if has_many_prompts else 12
    busy_until = 0.0

    async def limit_read_rate(store, transaction):
        nonlocal busy_until
        result = await transact(store, transaction)
        if size_bytes := sum(len(e.value) for e in result.entries if e.key.startswith(keys.WORK)):
            now = cluster.runtime.get_time()
            busy_until = max(busy_until, now) + size_bytes / READ_BYTES_PER_S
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
    assert len(list_runs(cluster)) == request_count
