"""Bugs in the operator's tools. `journal/bugs/` has a file for each ID."""

import contextlib

import pytest

from hearthline.journal import keys
from hearthline.journal.generation import ForeignJournalError, register_generation
from hearthline.journal.store import Transaction, select_prefix
from tests.support.records import (
    batch_usage,
    build_id,
    build_work,
    create_journal,
    finish_request,
    open_store_with_sessions,
    read_usage,
)
from tests.support.usage_files import (
    build_page,
    export_after_restore,
    read_indexes,
    write_legacy_file,
)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K233: format 1 hides a restore")
async def test_unnoticed_restore_of_another_metro_is_refused(tmp_path):
    """The store has the keys that a restored etcd backup of format 1 has."""
    async with open_store_with_sessions(tmp_path) as store:
        await finish_request(create_journal(store, format_version=1), build_work(build_id(0)))
        await batch_usage(store, format_version=1)
        await store.transact(Transaction(deletes=[keys.GENERATION]))
        with contextlib.suppress(ForeignJournalError):
            await register_generation(store, select_prefix(keys.SESSION, 10), 0, "boulder")
            assert not await read_usage(store), "boulder accepted the records of denver"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K272: 0.7.0 did not record --keep")
def test_first_export_after_a_restore_repeats_no_record_of_a_legacy_file(tmp_path):
    write_legacy_file(tmp_path / "january", [1], 1)
    export_after_restore(tmp_path / "february", build_page([1], 1, "2"))
    assert read_indexes(tmp_path / "february") == []
