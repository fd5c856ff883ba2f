"""An outcome behaves the same in a pack as under its own key."""

import asyncio
import os
import random
from pathlib import Path

import msgspec
import pytest

from hearthline.journal import keys, retention
from hearthline.journal.packs import MAX_PACKED_OUTCOME_BYTES, decode_pack
from hearthline.journal.records import Outcome, decode_value
from hearthline.journal.requests import DuplicateKeyError, OwnershipLostError, RequestJournal
from hearthline.journal.sessions import Member
from hearthline.journal.store import KeyRange, Transaction, select_prefix
from hearthline.protocol.request_ids import format_request_id
from hearthline.router.admin.history import read_history
from tests.support.records import (
    RECEIPTS,
    RECORD,
    build_ending,
    build_work,
    finish_request,
    list_keys,
)

NOW = 1_800_000_000.0


def build_id(index):
    """Request `index` is created that many milliseconds after `NOW`."""
    return format_request_id("denver", NOW + index / 1000, index.to_bytes(16), "acme")


async def finish_and_seal(journal, store, indexes):
    await asyncio.gather(*(finish_request(journal, build_work(build_id(i))) for i in indexes))
    await retention.seal_receipts(store, RECEIPTS)


async def erase_request(journal, request_id):
    await journal.erase(await journal.read_request(request_id))


async def list_stored_texts(store):
    reads = [select_prefix(keys.OUTCOME, 1000), select_prefix(keys.PACK, 1000)]
    values = []
    for entry in (await store.transact(Transaction(reads=reads))).entries:
        values += decode_pack(entry).values() if entry.key.startswith(keys.PACK) else [entry.value]
    return [text for value in values for text in decode_value(value, Outcome).events]


async def test_pages_split_no_pack_and_packs_expire_with_their_batch(journal, store):
    await finish_and_seal(journal, store, range(30, 750))
    assert len(await list_keys(store, keys.PACK)) == 6
    assert await list_keys(store, keys.OUTCOME) == []
    for index in range(30, 750, 37):
        assert (await journal.read_request(build_id(index))).info.request_id == build_id(index)
    assert (await read_history(store, build_id(30))).status == "completed"
    assert await journal.read_request(build_id(0)) is await read_history(store, build_id(0)) is None
    await retention.expire_batches(store, finished_before=200.0)
    assert len(await list_stored_texts(store)) == 720
    await retention.expire_batches(store, finished_before=201.0)
    assert await list_stored_texts(store) == []


async def test_large_and_late_outcomes_keep_their_own_keys(journal, store):
    large, late = build_work(build_id(0)), build_work(build_id(1))
    ending = build_ending(large, os.urandom(2 * MAX_PACKED_OUTCOME_BYTES).hex())
    await journal.finalize(await journal.create(large, RECORD, b""), *ending)
    await finish_and_seal(journal, store, [2])
    current = await journal.create(late, RECORD, b"")
    assert await journal.create(late, RECORD, b"") == current
    assert await journal.read_request(build_id(1)) == RECORD
    await journal.finalize(current, *build_ending(late, "late", finished_at=300.0))
    await retention.seal_receipts(store, RECEIPTS)
    assert len(await list_keys(store, keys.OUTCOME)) == 2
    assert len(await list_stored_texts(store)) == 3
    await retention.expire_batches(store, finished_before=201.0)
    assert await list_stored_texts(store) == ["late"]


async def test_delayed_writes_change_nothing_after_packing(journal, store):
    work = build_work(build_id(0))
    created = await journal.create(work, RECORD, b"")
    revision = await journal.finalize(created, *build_ending(work))
    await retention.seal_receipts(store, RECEIPTS)
    with pytest.raises(OwnershipLostError):
        await journal.create(work, RECORD, b"")
    with pytest.raises(OwnershipLostError):
        await journal.finalize(created, *build_ending(work, "second"))
    assert await journal.finalize(created, *build_ending(work)) >= revision
    assert (await journal.read_request(build_id(0))).events == ["answer"]


async def test_concurrent_deletes_erase_their_own_text_from_a_pack(journal, store):
    await finish_and_seal(journal, store, range(100))
    journals = [RequestJournal(store) for _ in range(3)]
    await asyncio.gather(*(erase_request(journals[i % 3], build_id(i)) for i in range(90)))
    assert len(await list_stored_texts(store)) == 10
    outcomes = [await journal.read_request(build_id(index)) for index in range(100)]
    assert [outcome.is_deleted for outcome in outcomes] == [True] * 90 + [False] * 10


async def test_delete_does_not_restore_an_expired_pack(journal, store):
    await finish_and_seal(journal, store, range(2))
    outcome = await journal.read_request(build_id(0))
    await retention.expire_batches(store, finished_before=201.0)
    await journal.erase(outcome)
    assert await list_keys(store, keys.PACK) == await list_keys(store, keys.OUTCOME) == []


class DelayingStore:
    """Lets a random number of other transactions go first."""

    def __init__(self, store, rng):
        self._store, self._rng = store, rng

    async def transact(self, transaction):
        for _ in range(self._rng.randrange(4)):
            await self._store.transact(Transaction())
        return await self._store.transact(transaction)


@pytest.mark.parametrize("seed", range(5))
async def test_sealing_never_hides_an_outcome_or_restores_erased_text(store, seed):
    rng = random.Random(seed)
    delaying_store = DelayingStore(store, rng)
    journal, indexes = RequestJournal(delaying_store), rng.sample(range(2000), 60)

    async def run_requests(own_indexes):
        for index in own_indexes:
            await finish_request(journal, build_work(build_id(index)))
            await erase_request(journal, build_id(index))
            assert (await journal.read_request(build_id(index))).is_deleted

    async def seal_until_done():
        while not requests.done() or await list_keys(store, keys.RECEIPT):
            await retention.seal_receipts(delaying_store, RECEIPTS)

    requests = asyncio.gather(*(run_requests(indexes[start::3]) for start in range(3)))
    await asyncio.gather(requests, seal_until_done(), seal_until_done())
    assert await list_keys(store, keys.PACK)
    assert await list_stored_texts(store) == []
    records, _ = await retention.read_usage(store, 0, 100)
    assert sorted(usage.request_id for usage in records) == sorted(map(build_id, indexes))


async def test_entries_of_release_0_2_open_whole(journal, store):
    """Requests 0 to 3 are sealed; sealed and deleted; finished; and unfinished."""
    path = Path(__file__).with_name("release_0_2_entries.json")
    values = msgspec.json.decode(path.read_bytes(), type=dict[str, bytes])
    await store.transact(Transaction(puts=[(key.encode(), value) for key, value in values.items()]))
    assert not decode_value(values["session/a"], Member).can_read_packs
    (orphan,) = [each async for page in journal.scan_records("denver", NOW) for each in page]
    current, work = await journal.claim(orphan, "a")
    await journal.finalize(current, *build_ending(work))
    await retention.seal_receipts(store, RECEIPTS)
    outcomes = [await journal.read_request(build_id(index)) for index in range(4)]
    assert ["".join(each.events).count("answer") for each in outcomes] == [100, 0, 100, 1]
    with pytest.raises(DuplicateKeyError):
        await journal.create(build_work(build_id(4), b"key0"), RECORD, b"body")
    records, cursor = await retention.read_usage(store, 0, 10)
    assert [usage.request_id for usage in records] == list(map(build_id, range(4)))
    await retention.expire_batches(store, finished_before=201.0)
    await retention.discard_usage(store, cursor)
    entries = (await store.transact(Transaction(reads=[KeyRange(b"\0", b"\xff", 10)]))).entries
    assert [entry.key for entry in entries] == [keys.NEXT_BATCH, b"session/a", b"session/b"]
