"""How transactions are grouped into batches."""

import asyncio
import contextlib
import gc
import weakref
from types import SimpleNamespace

import pytest

from hearthline.store.commit_queue import (
    MAX_QUEUED_TRANSACTIONS,
    MIN_PIPELINE_INTERVAL_S,
    CommitQueue,
)
from hearthline.store.commit_scheduler import CommitScheduler
from hearthline.store.interface import PRESENT, Result, StoreUnavailableError, Transaction
from hearthline.store.operations import start_operation
from tests.support.waiting import wait_for_result

HOUR_S = 3600.0


def create_queue(batch_sizes):
    async def commit_batch(batch):
        batch_sizes.append(len(batch))
        return [Result(True, len(batch_sizes))] * len(batch)

    return CommitQueue(commit_batch, lambda: HOUR_S)


async def test_delayed_transaction_joins_the_next_urgent_one_unless_the_queue_was_idle():
    queue = create_queue(batch_sizes := [])
    await queue.submit(Transaction(max_delay_s=HOUR_S))
    delayed = queue.submit(Transaction(max_delay_s=HOUR_S))
    await asyncio.sleep(0.01)
    assert await queue.submit(Transaction()) == await delayed
    await queue.submit(Transaction(max_delay_s=0.01))
    assert batch_sizes == [1, 2, 1]


async def test_operations_build_their_transactions_when_their_batch_starts():
    queue = create_queue(batch_sizes := [])
    store = SimpleNamespace(transact=queue.submit, call_before_batch=queue.call_before_batch)
    built = []

    def write_value(value):
        built.append(value)
        if value == "invalid":
            raise ValueError(value)
        return (yield Transaction(max_delay_s=HOUR_S)).revision

    assert await start_operation(store, write_value("idle"), HOUR_S) == 1
    invalid, delayed = (start_operation(store, write_value(e), HOUR_S) for e in ("invalid", "a"))
    await asyncio.sleep(0.01)
    assert built == ["idle"]
    assert await start_operation(store, write_value("b"), 0.02) == await delayed == 2
    assert isinstance(invalid.exception(), ValueError) and batch_sizes == [1, 2]
    closed = start_operation(store, write_value("closed"), HOUR_S)
    await queue.close()
    assert isinstance(closed.exception(), StoreUnavailableError)


async def test_transaction_is_built_at_once_behind_a_stalled_batch():
    is_released, built = asyncio.Event(), []

    async def commit_batch(batch):
        await is_released.wait()
        return [Result(True, 1)]

    queue = CommitQueue(commit_batch, lambda: HOUR_S)
    stalled = queue.submit(Transaction())
    queue.call_before_batch(lambda: built.append(True), HOUR_S)
    assert built
    is_released.set()
    await stalled


async def test_writes_to_one_key_commit_in_separate_batches_and_in_order():
    queue = create_queue([])
    results = await asyncio.gather(*(queue.submit(Transaction(deletes=[b"k"])) for _ in range(3)))
    assert [result.revision for result in results] == [1, 2, 3]


async def test_stalled_batch_does_not_hold_up_the_next():
    is_released = asyncio.Event()

    async def commit_batch(batch):
        if batch[0].reads:
            await is_released.wait()
        return [Result(True, 1)]

    queue = CommitQueue(commit_batch, lambda: 0.01)
    stalled = queue.submit(Transaction(reads=[b"k"]))
    await asyncio.sleep(0)
    await queue.submit(Transaction())
    assert not stalled.done()
    is_released.set()
    await stalled


async def test_failed_transaction_is_freed_without_the_garbage_collector():
    class Value(bytearray):
        """Unlike `bytes`, it can have a weak reference."""

    async def commit_batch(batch):
        raise StoreUnavailableError("timeout")

    queue, value = CommitQueue(commit_batch, lambda: HOUR_S), Value()
    reference = weakref.ref(value)
    gc.disable()
    with contextlib.suppress(StoreUnavailableError):
        await queue.submit(Transaction(puts=[(b"key", value)]))
    del value
    await asyncio.sleep(0)
    is_freed = reference() is None
    gc.enable()
    assert is_freed


async def test_full_queue_refuses_at_once():
    queue = create_queue([])
    futures = [queue.submit(Transaction()) for _ in range(MAX_QUEUED_TRANSACTIONS)]
    with pytest.raises(StoreUnavailableError, match="already queued"):
        queue.submit(Transaction())
    await queue.close()
    results = await asyncio.gather(*futures, return_exceptions=True)
    assert all(isinstance(result, StoreUnavailableError) for result in results)


@pytest.mark.parametrize("size_bytes", [50_000, 1_000_000])
async def test_backlog_of_one_tenant_delays_no_commit_of_another(size_bytes):
    is_released, value = asyncio.Event(), bytes(size_bytes)

    async def commit_batch(batch):
        if sum(len(each.puts[0][1]) for each in batch if each.tenant == "large") > 200_000:
            await is_released.wait()
        return [Result(True, 1)] * len(batch)

    def submit_put(tenant, index, value):
        return scheduler.submit(Transaction(puts=[(b"%d" % index, value)], tenant=tenant))

    scheduler = CommitScheduler(commit_batch, lambda: HOUR_S)
    backlog = [submit_put("large", index, value) for index in range(100)]
    await asyncio.gather(submit_put("small", 100, b""), submit_put("other", 101, value))
    assert sum(future.done() for future in backlog) <= 2
    is_released.set()
    await asyncio.gather(*backlog)
    await submit_put("large", 0, value)


async def test_pipeline_has_a_bounded_depth_and_gives_each_transaction_its_own_result():
    releases = []

    async def commit_batch(batch):
        releases.append(is_released := asyncio.Event())
        await is_released.wait()
        return [Result(True, int(each.tenant)) for each in batch]

    queue, futures = CommitQueue(commit_batch, lambda: HOUR_S, get_pipeline_depth=lambda: 3), []
    for index in range(6):
        futures.append(queue.submit(Transaction(tenant=str(index))))
        await wait_for_result(lambda index=index: len(releases) == min(index + 1, 3))
    await asyncio.sleep(3 * MIN_PIPELINE_INTERVAL_S)
    assert len(releases) == 3
    releases[1].set()
    await wait_for_result(lambda: len(releases) == 4)
    assert [future.done() for future in futures] == [False, True, False, False, False, False]
    for is_released in reversed(releases):
        is_released.set()
    assert [result.revision for result in await asyncio.gather(*futures)] == list(range(6))


async def test_backlog_of_a_tenant_commits_in_full_batches_unless_it_reads():
    batches = []

    async def commit_batch(batch):
        batches.append((batch[0].is_bulk, len(batch)))
        return [Result(True, 1)] * len(batch)

    scheduler, value = CommitScheduler(commit_batch, lambda: HOUR_S), bytes(2048)
    writes = [Transaction(puts=[(b"%d" % index, value)], tenant="a") for index in range(640)]
    await asyncio.gather(*map(scheduler.submit, writes))
    reads = [Transaction(reads=[b"key"], is_bulk=True, tenant="a")] * 64
    await asyncio.gather(*map(scheduler.submit, reads))
    assert len(batches) <= 10 and batches[-4:] == [(True, 16)] * 4


@pytest.mark.parametrize(
    ("other", "commit_s", "expected_sizes"),
    [
        (Transaction([(b"session", PRESENT)], [(b"a", b"")]), 0, [3]),
        (Transaction(puts=[(b"a", bytes(200_000))]), 0, [1, 2]),
        (Transaction(deletes=[b"session"]), 0, [1, 2]),
        (Transaction(), 0.3, [1, 2]),
    ],
    ids=["small", "large", "conflicting", "slow"],
)
async def test_heartbeat_ends_the_next_batch_only_if_that_is_small_and_quick(
    monkeypatch, other, commit_s, expected_sizes
):
    batches = []

    async def commit_batch(batch):
        batches.append(batch)
        await asyncio.sleep(commit_s)
        return [Result(True, 1)] * len(batch)

    monkeypatch.setattr("hearthline.store.commit_queue._MAX_ATTACHMENT_DELAY_S", 0.5)
    scheduler = CommitScheduler(commit_batch, lambda: HOUR_S)
    await scheduler.submit(Transaction())
    heartbeat = Transaction(puts=[(b"session", b"")], max_delay_s=0.025, is_urgent=True)
    transactions = Transaction(max_delay_s=commit_s + 0.3), heartbeat, other
    await asyncio.gather(*map(scheduler.submit, transactions))
    assert sorted(map(len, batches[1:])) == expected_sizes
    assert [each[-1] for each in batches].count(heartbeat) == 1
