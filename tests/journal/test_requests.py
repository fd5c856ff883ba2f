import random

import pytest
from msgspec.structs import replace

from hearthline.journal import keys, retention
from hearthline.journal.config import JournalConfig
from hearthline.journal.records import (
    Outcome,
    Record,
    decode_value,
    encode_value,
)
from hearthline.journal.requests import DuplicateKeyError, OwnershipLostError, RequestJournal
from hearthline.journal.store import StoreFullError, Transaction
from hearthline.journal.stores import open_store
from tests.support.records import (
    RECEIPTS,
    RECORD,
    build_ending,
    build_work,
    finish_request,
    list_keys,
)


async def end_session(store, name):
    await store.transact(Transaction(deletes=[keys.SESSION + name]))


async def test_each_repeated_write_recognizes_its_first_try(journal):
    work = build_work(idempotency_hash=b"key")
    created = await journal.create(work, RECORD, b"body")
    assert await journal.create(work, RECORD, b"body") == created
    moved = await journal.update(created, replace(RECORD, attempt=2))
    assert await journal.update(created, moved.record) == moved
    revision = await journal.finalize(moved, *build_ending(work))
    assert await journal.finalize(moved, *build_ending(work)) == revision


async def test_outcome_is_written_once_and_removes_the_prompt(journal, store):
    work = build_work()
    created = await journal.create(work, RECORD, b"")
    await journal.finalize(created, *build_ending(work, "first"))
    with pytest.raises(OwnershipLostError):
        await journal.finalize(created, *build_ending(work, "second"))
    assert (await journal.read_request("r1")).events == ["first"]
    assert await list_keys(store, keys.WORK) == []


async def test_delayed_create_does_not_revive_a_finished_request(journal):
    await finish_request(journal, build_work())
    with pytest.raises(OwnershipLostError):
        await journal.create(build_work(), RECORD, b"")
    assert isinstance(await journal.read_request("r1"), Outcome)


async def test_ended_session_can_write_nothing(journal, store):
    work = build_work()
    created = await journal.create(work, RECORD, b"")
    await end_session(store, b"a")
    with pytest.raises(OwnershipLostError):
        await journal.create(build_work("r2"), RECORD, b"")
    with pytest.raises(OwnershipLostError):
        await journal.update(created, replace(RECORD, attempt=2))
    with pytest.raises(OwnershipLostError):
        await journal.finalize(created, *build_ending(work))


async def test_only_a_dead_session_loses_its_request(journal, store):
    created = await journal.create(build_work(), RECORD, b"")
    with pytest.raises(OwnershipLostError):
        await journal.claim(created, "b")
    await end_session(store, b"a")
    claimed, work = await journal.claim(created, "b")
    assert (claimed.record.owner, work) == ("b", build_work())
    assert claimed.revision > created.revision


async def test_idempotency_key_belongs_to_the_first_request_even_after_a_delete(journal):
    await finish_request(journal, build_work("r1", b"key"))
    await journal.erase(await journal.read_request("r1"))
    with pytest.raises(DuplicateKeyError):
        await journal.create(build_work("r2", b"key"), RECORD, b"body")
    tombstone = await journal.read_request((await journal.read_claim(b"key")).request_id)
    assert (tombstone.is_deleted, tombstone.events) == (True, [])


async def test_outcome_and_key_expire_together_and_usage_stays(journal, store):
    await finish_request(journal, build_work("r1", b"key"), finished_at=200.0)
    await journal.create(build_work("unfinished"), RECORD, b"")
    await retention.seal_receipts(store, RECEIPTS)
    await retention.expire_batches(store, finished_before=200.0)
    assert await journal.read_request("r1")
    await retention.expire_batches(store, finished_before=201.0)
    assert await journal.read_request("r1") is None
    assert await journal.read_claim(b"key") is None
    assert await journal.read_request("unfinished") == RECORD
    records, _ = await retention.read_usage(store, 0, 10)
    assert [usage.request_id for usage in records] == ["r1"]


@pytest.mark.parametrize("seed", range(3))
async def test_usage_cursor_yields_each_outcome_once(journal, store, seed):
    rng = random.Random(seed)
    request_ids = [f"r{number}" for number in rng.sample(range(1000), 40)]
    exported, cursor = [], 0
    for request_id in request_ids:
        await finish_request(journal, build_work(request_id))
        if rng.random() < 0.4 or request_id == request_ids[-1]:
            await retention.seal_receipts(store, RECEIPTS)
        if rng.random() < 0.3:
            records, cursor = await retention.read_usage(store, cursor, rng.randint(1, 3))
            exported += records
            await retention.discard_usage(store, cursor)
    exported += (await retention.read_usage(store, cursor, 100))[0]
    assert sorted(usage.request_id for usage in exported) == sorted(request_ids)


def test_format_version_1_still_decodes():
    stored = b"\x01\x83\xa5owner\xa1a\xa7attempt\x01\xa7node_id\xa6home-1"
    assert decode_value(stored, Record) == RECORD


def test_unknown_format_version_is_named():
    with pytest.raises(ValueError, match="format version 2"):
        decode_value(b"\x02" + encode_value(RECORD)[1:], Record)


async def test_accepted_request_finishes_in_a_store_that_is_above_its_quota(journal, tmp_path):
    work = build_work()
    current = await journal.create(work, RECORD, b"")
    full_store = await open_store(JournalConfig(tmp_path / "journal.db", quota_bytes=1))
    full_journal = RequestJournal(full_store)
    with pytest.raises(StoreFullError):
        await full_journal.create(build_work("r2"), RECORD, b"")
    current = await full_journal.update(current, replace(RECORD, attempt=2))
    await full_journal.finalize(current, *build_ending(work))
    await retention.seal_receipts(full_store, RECEIPTS)
    await retention.expire_batches(full_store, finished_before=201.0)
    for prefix in (keys.WORK, keys.OUTCOME, keys.PACK):
        assert await list_keys(full_store, prefix) == []
    await full_store.close()
