"""Billing in a journal, or from a backup, of an earlier release."""

import contextlib
import math

import pytest
from msgspec.structs import replace

from hearthline.journal.expiry import ExpiryBound
from hearthline.journal.format_1_usage import expire_deferred_usage
from hearthline.journal.generation import ForeignJournalError, check_metro, register_generation
from hearthline.journal.records import Receipt
from hearthline.replica.backups import back_up_sqlite, restore_sqlite
from hearthline.store import keys
from hearthline.store.interface import Transaction, select_prefix
from tests.support.records import (
    RECORD,
    batch_usage,
    build_ending,
    build_id,
    build_work,
    create_journal,
    finish_request,
    open_store_with_sessions,
    read_usage,
)


@pytest.mark.parametrize("format_version", [1, 2])
@pytest.mark.parametrize("is_batched", [False, True])
async def test_legacy_backup_of_another_metro_is_refused(tmp_path, is_batched, format_version):
    sessions = select_prefix(keys.SESSION, 10)
    async with open_store_with_sessions(tmp_path) as store:
        journal = create_journal(store, format_version=format_version)
        await finish_request(journal, build_work(build_id(0)))
        if is_batched:
            await batch_usage(store, format_version=format_version)
        await store.transact(Transaction(deletes=[keys.GENERATION]))
        with pytest.raises(ForeignJournalError):  # A restore of etcd's backup leaves this state.
            await check_metro(store, "boulder")
        back_up_sqlite(tmp_path / "journal.db", tmp_path / "backup")
        restore_sqlite(tmp_path / "backup", tmp_path / "journal.db", True)
        with pytest.raises(ForeignJournalError, match="metro denver"):
            await register_generation(store, sessions, 0, "boulder")
        with pytest.raises(ForeignJournalError):
            await check_metro(store, "boulder")
        await register_generation(store, sessions, 0, "denver")


async def test_unnoticed_restore_of_another_metro_is_refused(tmp_path):
    """The store has the keys that a restored etcd backup of format 1 has."""
    async with open_store_with_sessions(tmp_path) as store:
        await finish_request(create_journal(store, format_version=1), build_work(build_id(0)))
        await batch_usage(store, format_version=1)
        await store.transact(Transaction(deletes=[keys.GENERATION]))
        with contextlib.suppress(ForeignJournalError):
            await register_generation(store, select_prefix(keys.SESSION, 10), 0, "boulder")
            assert not await read_usage(store), "boulder accepted the records of denver"


async def test_metro_is_renamed_once_a_router_has_registered_its_journal(tmp_path):
    sessions = select_prefix(keys.SESSION, 10)
    async with open_store_with_sessions(tmp_path) as store:
        await finish_request(journal := create_journal(store), build_work(build_id(0)))
        journal.state.metro = "boulder"
        with pytest.raises(ForeignJournalError, match="under the old name"):
            await journal.read_request(build_id(1), "acme")
        for metro in ("denver", "boulder"):
            await register_generation(store, sessions, 0, metro)
        await check_metro(store, "boulder")
        assert await journal.read_request(build_id(1), "acme") is None


@pytest.mark.parametrize("is_fetched", [False, True])
@pytest.mark.parametrize("is_closed_before_commit", [False, True])
async def test_closed_stream_has_one_usage_record_in_format_1(
    tmp_path, is_closed_before_commit, is_fetched
):
    async with open_store_with_sessions(tmp_path) as store:
        journal, work = create_journal(store, format_version=1), build_work()
        outcome, usage = build_ending(work)
        total = replace(usage, completion_tokens=10)
        received = replace(total, completion_tokens=4) if is_closed_before_commit else None
        current = await journal.create_request(work, RECORD, b"")
        outcome = (
            await journal.finalize_request(current, outcome, received, deferred_usage=total)
        ).outcome
        for token_count in (2,) if is_closed_before_commit else (4, 2):
            await journal.record_delivery(outcome, 300.0, Receipt(1, token_count=token_count))
        if is_fetched:
            await journal.record_delivery(outcome, 300.0)
        await expire_deferred_usage(store, ExpiryBound(math.inf, math.inf, 0), 400.0)
        await batch_usage(store, format_version=1)
        (record,) = (await read_usage(store))[0]
        assert (record.status, record.prompt_tokens) == ("completed", 3)
        assert record.completion_tokens == (10 if is_fetched else 4)
