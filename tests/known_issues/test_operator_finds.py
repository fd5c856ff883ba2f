"""Bugs in the operator's tools. `journal/bugs/` has a file for each ID."""

import pytest

from hearthline.journal.generation import encode_generation, register_generation
from hearthline.store.interface import Transaction
from tests.support.operator_commands import add_large_canaries
from tests.support.records import (
    RECORD,
    build_id,
    build_work,
    create_journal,
    open_store_with_sessions,
)
from tests.support.replica_states import SESSIONS, is_adopted
from tests.support.usage_files import (
    build_page,
    export_after_restore,
    read_indexes,
    write_legacy_file,
)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K272: 0.7.0 did not record --keep")
def test_first_export_after_a_restore_repeats_no_record_of_a_legacy_file(tmp_path):
    write_legacy_file(tmp_path / "january", [1], 1)
    export_after_restore(tmp_path / "february", build_page([1], 1, "2"))
    assert read_indexes(tmp_path / "february") == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K334: 0.7.0 stores no marker")
async def test_request_accepted_after_an_unmarked_restore_survives_the_registration(tmp_path):
    """The `GENERATION` key is as after an etcd restore by a supervisor of 0.7.0."""
    async with open_store_with_sessions(tmp_path) as store:
        await store.transact(Transaction(puts=[encode_generation(7, metro="denver")]))
        running = await create_journal(store).create_request(build_work(build_id(0)), RECORD, b"")
        await register_generation(store, SESSIONS, 0, "denver")
        assert await is_adopted(store, running)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K534: a model has at most 1 MiB")
def test_model_accepts_the_most_canaries_with_the_longest_prompts(tmp_path):
    add_large_canaries(tmp_path, prompt_length=20_000)
