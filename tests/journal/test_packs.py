"""An outcome behaves the same in a pack as under its own key."""

import asyncio
import os
import random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from hearthline.journal.expiry import ExpiryBound, expire_batches
from hearthline.journal.packs import MAX_PACKED_OUTCOME_BYTES, decode_pack
from hearthline.journal.records import Outcome
from hearthline.journal.requests import OwnershipLostError
from hearthline.router.admin.history import read_history
from hearthline.store import keys
from hearthline.store.interface import Transaction, select_prefix
from hearthline.store.values import decode_value
from tests.support.records import (
    RECORD,
    DelayingStore,
    batch_usage,
    build_ending,
    build_id,
    build_work,
    create_journal,
    finish_request,
    list_keys,
    read_usage,
    set_journal_time,
)


async def finish_and_batch(journal, store, indexes):
    await asyncio.gather(*(finish_request(journal, build_work(build_id(i))) for i in indexes))
    await batch_usage(store)


async def erase_request(journal, request_id):
    await journal.erase_outcome(await journal.read_request(request_id, "acme"))


async def list_stored_texts(store):
    reads = [select_prefix(keys.OUTCOME, 1000), select_prefix(keys.PACK, 1000)]
    values = []
    for entry in (await store.transact(Transaction(reads=reads))).entries:
        values += decode_pack(entry).values() if entry.key.startswith(keys.PACK) else [entry.value]
    return [text for value in values for text in decode_value(value, Outcome).events]


async def test_pages_split_no_pack_and_packs_expire_with_their_batch(journal, store):
    await finish_and_batch(journal, store, range(30, 750))
    assert len(await list_keys(store, keys.PACK)) == 6
    assert await list_keys(store, keys.OUTCOME) == []
    for index in range(30, 750, 37):
        assert (await journal.read_request(build_id(index), "acme")).info.request_id == build_id(
            index
        )
    assert (await read_history(store, build_id(30))).status == "completed"
    assert (
        await journal.read_request(build_id(0), "acme")
        is await read_history(store, build_id(0))
        is None
    )
    await expire_batches(store, ExpiryBound(0.0))
    assert len(await list_stored_texts(store)) == 720
    await expire_batches(store, ExpiryBound(1.0))
    assert await list_stored_texts(store) == []


async def test_large_and_late_outcomes_keep_their_own_keys(journal, store):
    large, late = build_work(build_id(0)), build_work(build_id(1))
    ending = build_ending(large, os.urandom(2 * MAX_PACKED_OUTCOME_BYTES).hex())
    await journal.finalize_request(await journal.create_request(large, RECORD, b""), *ending)
    await finish_and_batch(journal, store, [2])
    current = await journal.create_request(late, RECORD, b"")
    assert await journal.create_request(late, RECORD, b"") == current
    assert await journal.read_request(build_id(1), "acme") == replace(current, work_bytes=0)
    await set_journal_time(store, 100.0)
    await journal.finalize_request(current, *build_ending(late, "late", finished_at=300.0))
    await batch_usage(store)
    assert len(await list_keys(store, keys.OUTCOME)) == 2
    assert len(await list_stored_texts(store)) == 3
    await expire_batches(store, ExpiryBound(1.0))
    assert await list_stored_texts(store) == ["late"]


async def test_delayed_writes_change_nothing_after_packing(journal, store):
    work = build_work(build_id(0))
    created = await journal.create_request(work, RECORD, b"")
    revision = (await journal.finalize_request(created, *build_ending(work))).revision
    await batch_usage(store)
    with pytest.raises(OwnershipLostError):
        await journal.create_request(work, RECORD, b"")
    with pytest.raises(OwnershipLostError):
        await journal.finalize_request(created, *build_ending(work, "second"))
    assert (await journal.finalize_request(created, *build_ending(work))).revision >= revision
    assert (await journal.read_request(build_id(0), "acme")).events == ["answer"]


async def test_concurrent_deletes_erase_their_own_text_from_a_pack(journal, store):
    await finish_and_batch(journal, store, range(100))
    journals = [create_journal(store) for _ in range(3)]
    await asyncio.gather(*(erase_request(journals[i % 3], build_id(i)) for i in range(90)))
    assert len(await list_stored_texts(store)) == 10
    outcomes = [await journal.read_request(build_id(index), "acme") for index in range(100)]
    assert [outcome.is_deleted for outcome in outcomes] == [True] * 90 + [False] * 10


async def test_rewrite_of_an_unpacked_outcome_does_not_wait_for_another(journal, store):
    for index in range(2):
        await finish_request(journal, build_work(build_id(index)))
    first, second = [await journal.read_request(build_id(index), "acme") for index in range(2)]
    is_stalled = asyncio.Event()

    async def stall_first_write(transaction):
        if transaction.puts and not is_stalled.is_set():
            is_stalled.set()
            await asyncio.Event().wait()
        return await store.transact(transaction)

    stalling_journal = create_journal(SimpleNamespace(transact=stall_first_write))
    stalled_erasure = asyncio.create_task(stalling_journal.erase_outcome(first))
    await is_stalled.wait()
    await asyncio.wait_for(stalling_journal.erase_outcome(second), 20)
    assert (await journal.read_request(build_id(1), "acme")).is_deleted
    assert stalled_erasure.cancel()


async def test_delete_does_not_restore_an_expired_pack(journal, store):
    await finish_and_batch(journal, store, range(2))
    outcome = await journal.read_request(build_id(0), "acme")
    await expire_batches(store, ExpiryBound(1.0))
    await journal.erase_outcome(outcome)
    assert await list_keys(store, keys.PACK) == await list_keys(store, keys.OUTCOME) == []


@pytest.mark.parametrize("seed", range(5))
async def test_batching_never_hides_an_outcome_or_restores_erased_text(store, seed):
    rng = random.Random(seed)
    delaying_store = DelayingStore(store, rng)
    journal, indexes = create_journal(delaying_store), rng.sample(range(2000), 60)

    async def run_requests(own_indexes):
        for index in own_indexes:
            await finish_request(journal, build_work(build_id(index)))
            await erase_request(journal, build_id(index))
            assert (await journal.read_request(build_id(index), "acme")).is_deleted

    async def batch_until_done():
        while not requests.done() or await list_keys(store, keys.PENDING_USAGE):
            await batch_usage(delaying_store)

    requests = asyncio.gather(*(run_requests(indexes[start::3]) for start in range(3)))
    await asyncio.gather(requests, batch_until_done(), batch_until_done())
    assert await list_keys(store, keys.PACK)
    assert await list_stored_texts(store) == []
    records, _ = await read_usage(store)
    assert sorted(usage.request_id for usage in records) == sorted(map(build_id, indexes))
