import random

import pytest
from msgspec.structs import replace

from hearthline.journal.config import JournalConfig
from hearthline.journal.records import Outcome, Record
from hearthline.journal.requests import ClaimChangedError, ClaimWrite, OwnershipLostError
from hearthline.journal.stores import open_store
from hearthline.store import keys
from hearthline.store.interface import StoreFullError, Transaction
from hearthline.store.values import CorruptValueError, decode_value, encode_value
from tests.support.records import (
    RECORD,
    RETENTION_S,
    build_ending,
    build_work,
    create_journal,
    finish_request,
    list_keys,
    read_usage,
)
from tests.support.retention import run_maintenance


async def end_session(store, name):
    await store.transact(Transaction(deletes=[keys.SESSION + name]))


async def test_each_repeated_write_recognizes_its_first_try(journal):
    work = build_work(idempotency_hash=b"key")
    created = await journal.create_request(work, RECORD)
    assert await journal.create_request(work, RECORD) == created
    moved = await journal.update_record(created, replace(RECORD, attempt=2))
    assert await journal.update_record(created, moved.record) == moved
    revision = await journal.finalize_request(moved, *build_ending(work))
    assert await journal.finalize_request(moved, *build_ending(work)) == revision


async def test_outcome_is_written_once_and_removes_the_prompt(journal, store):
    work = build_work()
    created = await journal.create_request(work, RECORD)
    await journal.finalize_request(created, *build_ending(work, "first"))
    with pytest.raises(OwnershipLostError):
        await journal.finalize_request(created, *build_ending(work, "second"))
    assert (await journal.read_request("r1", "acme")).events == ["first"]
    assert await list_keys(store, keys.WORK) == []


async def test_delayed_create_does_not_revive_a_finished_request(journal):
    await finish_request(journal, build_work())
    with pytest.raises(OwnershipLostError):
        await journal.create_request(build_work(), RECORD)
    assert isinstance(await journal.read_request("r1", "acme"), Outcome)


async def test_ended_session_can_write_nothing(journal, store):
    work = build_work()
    created = await journal.create_request(work, RECORD)
    await end_session(store, b"a")
    with pytest.raises(OwnershipLostError):
        await journal.create_request(build_work("r2"), RECORD)
    with pytest.raises(OwnershipLostError):
        await journal.update_record(created, replace(RECORD, attempt=2))
    with pytest.raises(OwnershipLostError):
        await journal.finalize_request(created, *build_ending(work))


async def test_only_a_dead_session_loses_its_request(journal, store):
    created = await journal.create_request(build_work(), RECORD)
    with pytest.raises(OwnershipLostError):
        await journal.claim_request(created, "b")
    await end_session(store, b"a")
    claimed, work = await journal.read_claimed_work(await journal.claim_request(created, "b"), 0.0)
    assert (claimed.record.owner, work) == ("b", build_work())
    assert claimed.revision > created.revision


async def test_work_is_not_read_for_a_claim_that_another_has_replaced(journal):
    created = await journal.create_request(build_work(), RECORD)
    claimed = await journal.claim_request(created, "b", is_forced=True)
    await journal.claim_request(claimed, "a", is_forced=True)
    with pytest.raises(OwnershipLostError):
        await journal.read_claimed_work(claimed, 0.0)


async def test_record_and_claim_commit_together_or_not_at_all(journal, store):
    written = await store.transact(Transaction(puts=[(b"state", b"")]))
    claim = ClaimWrite(
        [(b"state", written.revision), (b"key", 0)], (b"key", b"r1"), written.cluster_id
    )
    created = await journal.create_request(build_work("r1"), RECORD, claim=claim)
    repeated = await journal.create_request(build_work("r1"), RECORD, claim=claim)
    assert repeated.claim_result.find_entry(b"key").value == b"r1"
    assert replace(repeated, claim_result=None) == replace(created, claim_result=None)
    with pytest.raises(ClaimChangedError):
        await journal.create_request(build_work("r2"), RECORD, claim=claim)
    assert await journal.read_record("r2") is None
    assert (await store.transact(Transaction(reads=[b"key"]))).entries[0].value == b"r1"


async def test_outcome_expires_and_usage_stays(journal, store):
    await finish_request(journal, build_work("r1", b"key"), finished_at=200.0)
    await journal.create_request(build_work("unfinished"), RECORD)
    for time_s in (0, RETENTION_S):
        await run_maintenance(store, time_s)
    assert await journal.read_request("r1", "acme")
    await run_maintenance(store, RETENTION_S + 5)
    assert await journal.read_request("r1", "acme") is None
    assert (await journal.read_request("unfinished", "acme")).record == RECORD
    records, _ = await read_usage(store)
    assert [usage.request_id for usage in records] == ["r1"]


def test_unknown_format_version_is_named():
    with pytest.raises(CorruptValueError, match="format version 3"):
        decode_value(b"\x03" + encode_value(RECORD)[1:], Record)


async def test_accepted_request_finishes_in_a_store_that_is_above_its_quota(journal, tmp_path):
    work = build_work()
    current = await journal.create_request(work, RECORD)
    full_store = await open_store(JournalConfig(tmp_path / "journal.db", quota_bytes=1))
    full_journal = create_journal(full_store)
    with pytest.raises(StoreFullError):
        await full_journal.create_request(build_work("r2"), RECORD)
    current = await full_journal.update_record(current, replace(RECORD, attempt=2))
    await full_journal.finalize_request(current, *build_ending(work))
    for time_s in (0, RETENTION_S):
        await run_maintenance(full_store, time_s)
    for prefix in (keys.WORK, keys.OUTCOME):
        assert await list_keys(full_store, prefix) == []
    await full_store.close()


@pytest.mark.parametrize("text", ["answer", "answer " * 200], ids=["plain", "compressed"])
def test_damaged_value_decodes_or_raises_only_corrupt_value_error(text):
    rng, outcome = random.Random(1), build_ending(build_work(), text)[0]
    value, error_count = encode_value(outcome), 0
    for _ in range(3000):
        index = rng.randrange(len(value))
        damaged = value[:index] + rng.randbytes(rng.randrange(3)) + value[index + 1 :]
        try:
            assert decode_value(damaged, Outcome) == outcome or text == "answer"
        except CorruptValueError:
            error_count += 1
    assert error_count > 1500


async def test_owner_recognizes_its_outcome_after_a_delete(journal):
    """Otherwise a repeated commit of a cancel fails, and nobody tells the node to stop."""
    current = await journal.create_request(work := build_work(), RECORD)
    revision = await journal.finalize_request(current, *build_ending(work))
    await journal.erase_request("r1", build_ending(work)[0])
    assert await journal.finalize_request(current, *build_ending(work)) > revision
