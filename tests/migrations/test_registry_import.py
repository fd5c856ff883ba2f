"""The registries of earlier releases, imported into a log that has a signer list."""

import contextlib
import math
import sqlite3
from unittest import mock

import msgspec
import pytest

from hearthline.migrations import registry as step
from hearthline.migrations.migration import Migration
from hearthline.protocol.pki.credentials import hash_secret
from hearthline.registry.changes import AddKey, DeleteTenant, DrainHome
from hearthline.registry.imports import FinishImport
from hearthline.registry.state import Tenant
from hearthline.runtime import Runtime
from hearthline.store.interface import Transaction
from hearthline.testbed.simulator.database import MemoryDatabase
from hearthline.testbed.simulator.objects import MemoryObjectStore
from tests.support.registry import (
    append_changes,
    create_router_credentials,
    create_signer_list,
    dump_tables,
    read_log,
    start_log,
)
from tests.support.release_data import unpack_release
from tests.support.releases import MIGRATED_RELEASES
from tests.support.simulator import MemoryStore


def load_release(directory, release, objects, metro="local"):
    """Return a migration of the recorded journal, and the status that each key had."""
    statuses = unpack_release(release, directory)["answers"]["keys"]
    with contextlib.closing(sqlite3.connect(directory / "local.sqlite")) as source:
        rows = source.execute("SELECT key, value FROM entries").fetchall()
    database = MemoryDatabase(1 << 30)
    database.apply_transaction(Transaction(puts=[(key, b"\0" + value) for key, value in rows]))
    credentials = create_router_credentials(metro)
    credentials.signer_list = create_signer_list()
    migration = Migration(
        store=MemoryStore(database),
        objects=objects,
        runtime=Runtime(),
        metro=metro,
        retention_s=1,
        router_id="local-router-0",
        state_directory=directory / "local-routers",
        credentials=credentials,
        cluster_id=database.cluster_id,
    )
    return migration, {hash_secret(key): status for key, status in statuses.items()}


@pytest.mark.parametrize("release", MIGRATED_RELEASES)
async def test_keys_keep_their_state_and_a_repeat_adds_no_entry(tmp_path, release):
    migration, statuses = load_release(tmp_path, release, objects := MemoryObjectStore())
    await step.check_import(migration)
    await step.migrate_registry(migration)
    log = await read_log(objects)
    for status, table in ((200, log.current.api_keys), (401, log.current.revoked_keys)):
        expected = {key_hash for key_hash, each in statuses.items() if each == status}
        assert expected and expected == statuses.keys() & table.keys()
    await step.migrate_registry(migration)
    await step.upload_revocations(migration)
    assert (await read_log(objects)).position == log.position
    assert not [*migration.state_directory.glob("revocations-local-router-0*")]


async def test_later_metro_undoes_nothing_that_the_log_has_changed(tmp_path):
    objects = MemoryObjectStore()
    await step.migrate_registry(load_release(tmp_path / "first", "0.8.0", objects)[0])
    log = await read_log(objects)
    (node_id,) = log.current.drained_homes
    changes = DeleteTenant("acme"), AddKey("tenant-1", "a" * 64, True), DrainHome(node_id, False)
    await append_changes(log, *changes)
    before = dump_tables(log.current)
    await step.migrate_registry(load_release(tmp_path / "second", "0.8.0", objects, "other")[0])
    after = dump_tables((await read_log(objects)).current)
    for kind in ("tenants", "api_keys", "drained_homes", "models", "routings"):
        assert after[kind] == before[kind]


async def test_drain_of_another_metros_home_is_left_to_that_metro():
    """K1402."""
    serial_numbers = {"east/own": "1", "west/other": "1"}
    old = step._Registry(
        drained_homes={"own", "other", "distant"}, used_serial_numbers=serial_numbers
    )
    assert step._convert_registry(old, "east").drained_homes == {"own": True}


@pytest.mark.parametrize("is_still_drained", [False, True])
async def test_drain_of_a_home_without_a_recorded_certificate_is_left_to_the_last_metro(
    tmp_path, is_still_drained
):
    """K1402. Release 0.8.0 records a certificate about 2 s after the home's first link."""
    objects = MemoryObjectStore()
    for metro, other_metro, is_drained in (
        ("east", "west", True),
        ("west", "east", is_still_drained),
    ):
        migration, _ = load_release(tmp_path / metro, "0.8.0", objects, metro)
        migration.other_metros = [other_metro]
        value = msgspec.msgpack.encode(True) if is_drained else b""

        async def read_entries(_, value=value):
            yield [step._Entry("drained_homes", "new", 1, value)]

        with mock.patch.object(step, "_read_format_2", read_entries):
            await step.migrate_registry(migration)
    assert (await read_log(objects)).current.drained_homes.get("new", False) == is_still_drained


async def test_routers_log_revokes_keys_that_the_journal_lacks(tmp_path):
    migration, statuses = load_release(tmp_path, "0.8.0", objects := MemoryObjectStore())
    await step.upload_revocations(migration)
    revoked = {key_hash for key_hash, status in statuses.items() if status == 401}
    assert revoked <= (await read_log(objects)).current.revoked_keys.keys()


async def test_metro_that_has_used_its_import_is_refused_before_the_fence(tmp_path, caplog):
    migration, _ = load_release(tmp_path, "0.8.0", objects := MemoryObjectStore())
    await append_changes(await start_log(objects), FinishImport(), key=migration.credentials.key)
    with pytest.raises(step.ImportRefusedError, match="--allow-import"):
        await step.check_import(migration)
    await step.upload_revocations(migration)
    assert "old revocations were not imported" in caplog.text
    migration.credentials.signer_list = create_signer_list(2, import_version=2)
    await step.migrate_registry(migration)
    assert "acme" in (await read_log(objects)).current.tenants


async def test_corrupt_registry_of_format_1_is_refused(tmp_path):
    migration, _ = load_release(tmp_path, "0.6.0", MemoryObjectStore())
    await migration.store.transact(Transaction(puts=[(b"registry", b"\0\x01\xc1")]))
    with pytest.raises(step.ImportRefusedError, match="any key may have been revoked"):
        await step.check_import(migration)


async def test_infinite_limits_of_format_1_become_finite(tmp_path):
    migration, _ = load_release(tmp_path, "0.6.0", objects := MemoryObjectStore())
    old = {"tenants": {"a": {"weight": math.inf, "requests_per_s": math.inf}}}
    value = b"\0\x01" + msgspec.msgpack.encode(old)
    await migration.store.transact(Transaction(puts=[(b"registry", value)]))
    await step.migrate_registry(migration)
    assert (await read_log(objects)).current.tenants["a"] == Tenant(1e6, 0.0)
