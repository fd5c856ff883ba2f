"""A journal between its restore and its registration by a router."""

import contextlib
import sqlite3

import pytest

from hearthline.journal.archive_position import ArchiveNotReadyError
from hearthline.journal.generation import register_generation
from hearthline.journal.outcomes import build_lost_outcome, build_unknown_info
from hearthline.replica.backups import back_up_sqlite, restore_sqlite
from hearthline.store import keys
from hearthline.store.interface import StoreUnavailableError
from tests.support.records import (
    RECORD,
    archive_outcomes,
    build_id,
    build_work,
    create_journal,
    list_keys,
    open_store_with_sessions,
)
from tests.support.replica_states import SESSIONS, is_adopted

LOST_OUTCOME = build_lost_outcome(build_unknown_info(build_id(0), "acme"), 0.0)


def restore_own_backup(directory):
    back_up_sqlite(directory / "journal.db", directory / "backup")
    restore_sqlite(directory / "backup", directory / "journal.db", True)


async def test_registration_ends_only_the_requests_of_an_sqlite_backup(tmp_path):
    async with open_store_with_sessions(tmp_path) as store:
        restored = await create_journal(store).create_request(build_work(build_id(0)), RECORD)
    restore_own_backup(tmp_path)
    async with open_store_with_sessions(tmp_path) as store:
        later = await create_journal(store).create_request(build_work(build_id(1)), RECORD)
        await register_generation(store, SESSIONS, 0, "denver")
        assert len(await list_keys(store, keys.SESSION)) == 2
        assert [await is_adopted(store, each) for each in (restored, later)] == [False, True]


async def test_marker_of_an_earlier_restore_is_ignored(tmp_path):
    """A forced recovery follows a restore that no router has registered."""
    async with open_store_with_sessions(tmp_path):
        restore_own_backup(tmp_path)
    async with open_store_with_sessions(tmp_path) as store:
        restored = await create_journal(store).create_request(build_work(build_id(0)), RECORD)
    with contextlib.closing(sqlite3.connect(tmp_path / "journal.db")) as database, database:
        database.execute("UPDATE identity SET cluster_id = 7")
    async with open_store_with_sessions(tmp_path) as store:
        await register_generation(store, SESSIONS, 0, "denver")
        assert not await is_adopted(store, restored)


@pytest.mark.parametrize("known_cluster_id", [0, 7])
async def test_unregistered_journal_denies_no_request(tmp_path, known_cluster_id):
    async with open_store_with_sessions(tmp_path):
        restore_own_backup(tmp_path)
    async with open_store_with_sessions(tmp_path) as store:
        journal = create_journal(store)
        journal.state.cluster_id = known_cluster_id
        with pytest.raises((StoreUnavailableError, ArchiveNotReadyError)):
            await journal.read_request(build_id(0), "acme")
        await register_generation(store, SESSIONS, known_cluster_id, "denver")
        await archive_outcomes(store)
        journal.state.cluster_id = 0  # As the next heartbeat would, it forgets the old one.
        assert await journal.read_request(build_id(0), "acme") == LOST_OUTCOME
