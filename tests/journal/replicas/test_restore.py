"""The operator's commands for a journal that has lost most of its disks, on real replicas."""

import asyncio

import pytest
from click.testing import CliRunner

from hearthline.cli.journal import command
from hearthline.config import ConfigError
from hearthline.journal.config import JournalConfig
from hearthline.journal.generation import (
    ForeignJournalError,
    encode_generation,
    register_generation,
)
from hearthline.journal.stores import open_store
from hearthline.replica import operations
from hearthline.store import keys
from hearthline.store.interface import StoreUnavailableError, Transaction
from hearthline.store.witness.messages import Phase
from tests.support.journal import WITNESS_DELAY_S, assert_recovered
from tests.support.records import RECORD, build_id, build_work, create_journal, list_keys
from tests.support.replica_damage import NO_PERIODIC_CHECKS_COMMAND, forge_value, store_value
from tests.support.replica_states import SESSIONS, is_adopted
from tests.support.waiting import wait_for_result


async def test_operator_forces_recovery_and_the_old_members_are_shut_out(start_group):
    group, load = await start_group()
    group.kill("c")
    await load.wait_for_writes()
    store = load.store
    old_cluster_id = (await wait_for_result(lambda: store.transact(Transaction()))).cluster_id
    await asyncio.sleep(WITNESS_DELAY_S)
    group.kill("a", "b")
    group.start("a")
    await group.wait_for_phase("a", Phase.WAITING, "1 of 3 replicas are reachable")
    assert "--accept-data-loss" in (await group.run_command("a", "force-recovery")).stderr
    assert (await group.run_command("a", "force-recovery", "--accept-data-loss")).returncode == 0
    await load.wait_for_writes()
    await asyncio.sleep(WITNESS_DELAY_S)
    assert (await store.transact(Transaction())).cluster_id != old_cluster_id
    group.kill("a")
    group.start("b", "c")
    for name in "bc":
        await group.wait_for_phase(name, Phase.WAITING, "has replaced its journal")
    with pytest.raises(ConfigError, match="b has a more advanced log"):
        await operations.force_recovery(group.get_config("c"))
    group.start("a")
    await assert_recovered(group, load)


async def test_backup_restores_a_journal_that_has_lost_every_disk(start_group, tmp_path):
    group, load = await start_group(has_tls=True)
    expected, path = dict(load.acknowledged), tmp_path / "journal.backup"
    assert (await group.run_command("a", "backup", str(path))).returncode == 0
    assert path.stat().st_mode & 0o777 == 0o600
    with pytest.raises(ConfigError, match="a has data; pass --accept-data-loss"):
        await operations.restore_group(group.config, path, may_replace=False)
    content = path.read_bytes()
    for damaged in (b"", b"text", content[:-4096], content[:-1] + bytes([content[-1] ^ 1])):
        (tmp_path / "damaged").write_bytes(damaged)
        with pytest.raises(ConfigError, match="backup"):
            await operations.restore_group(group.config, tmp_path / "damaged", may_replace=True)
    await assert_recovered(group, load)

    group.kill(*group.names)
    for name in group.names:
        group.erase_disk(name)
    group.start(*group.names)
    for name in group.names:
        await group.wait_for_phase(name, Phase.WAITING, "is empty")
    load.acknowledged = expected
    assert (await group.run_command("b", "restore", str(path))).returncode == 0
    await assert_recovered(group, load)


async def test_registration_ends_only_the_requests_of_the_backup(start_group, tmp_path):
    """Only routers of 0.7.0 serve after the restore. The one that registers it ran before."""
    group, load = await start_group(1)
    store, path = load.store, tmp_path / "journal.backup"

    async def create_request(index):
        await store.transact(Transaction(puts=[(keys.SESSION + b"a", b"")]))
        return await create_journal(store).create_request(build_work(build_id(index)), RECORD)

    await register_generation(store, SESSIONS, 0, "boulder")
    restored = await create_request(0)
    cluster_id = (await store.transact(Transaction())).cluster_id
    assert (await group.run_command("a", "backup", str(path))).returncode == 0
    await operations.restore_group(group.config, path, may_replace=True)
    await load.wait_for_writes()
    restored_sessions = await list_keys(store, keys.SESSION)
    later = await create_request(1)
    with pytest.raises(ForeignJournalError, match="metro boulder"):
        await register_generation(store, SESSIONS, cluster_id, "austin")
    await register_generation(store, SESSIONS, cluster_id, "boulder")
    sessions = await list_keys(store, keys.SESSION)
    assert [await is_adopted(store, each) for each in (restored, later)] == [False, True]
    assert (len(restored_sessions), len(sessions)) == (0, 1)


async def test_router_stops_at_a_rollback_that_no_history_shows(start_group):
    group, load = await start_group(1)
    group.back_up_disk("a")
    await load.wait_for_writes()
    await asyncio.sleep(WITNESS_DELAY_S)
    await load.close()
    group.kill("a")
    group.roll_back_etcd("a")
    group.forget_durable_index("a")
    group.start("a")
    load.resume(await group.open_store(router_id="router"))
    await wait_for_result(lambda: load.store.witness.regression)
    with pytest.raises(StoreUnavailableError, match="went back from revision"):
        await load.store.transact(Transaction())
    status = await group.run_command("a", "status")
    assert (status.returncode, "went back from revision" in status.stderr) == (1, True)
    await operations.force_recovery(group.config)
    await load.wait_for_writes()


async def test_status_fails_if_one_value_differs_between_voters(start_group):
    """Every replica votes, so only the difference can cause the exit code."""
    group, load = await start_group(commands=dict.fromkeys("abc", NO_PERIODIC_CHECKS_COMMAND))
    value, path = await store_value(group, load, "b")
    assert (await group.run_command("a", "status")).returncode == 0
    forge_value(path, value)
    status = await group.run_command("a", "status")
    assert (status.returncode, "data differ" in status.stderr) == (1, True)
    assert [(await group.fetch_status(name)).phase for name in "abc"] == [Phase.VOTER] * 3


async def test_sqlite_journal_is_restored_under_a_running_router(tmp_path):
    path, backup_path = tmp_path / "journal.sqlite", tmp_path / "a #backup?"

    def run_command(*arguments):
        return CliRunner().invoke(command, [*map(str, arguments), f"--sqlite-path={path}"])

    assert "not a usable SQLite journal" in str(run_command("backup", backup_path).exception)
    store = await open_store(JournalConfig(path))
    before = await store.transact(Transaction(puts=[(b"KEY", b"old")]))
    assert run_command("backup", backup_path).exit_code == 0
    assert "is the journal itself" in str(run_command("backup", path).exception)
    await store.transact(Transaction(puts=[(b"KEY", b"new")]))
    assert "--accept-data-loss" in str(run_command("restore", backup_path).exception)
    for damaged in (b"", b"text", backup_path.read_bytes()[:-4096]):
        (tmp_path / "damaged").write_bytes(damaged)
        result = run_command("restore", tmp_path / "damaged", "--accept-data-loss")
        assert "damaged is not a usable SQLite journal" in str(result.exception)
    assert (await store.transact(Transaction(reads=[b"KEY"]))).entries[0].value == b"new"
    result = run_command("restore", backup_path, "--accept-data-loss")
    assert result.exit_code == 0
    after = await store.transact(Transaction(reads=[b"KEY"]))
    await store.close()
    assert after.entries[0].value == b"old"
    assert after.cluster_id != before.cluster_id


async def test_restore_refuses_the_backup_of_another_metro(start_group, tmp_path):
    """K233. The replica's credential is of denver."""
    (group, load), path = await start_group(1), tmp_path / "journal.backup"
    write = Transaction(puts=[encode_generation(1, metro="boulder")])
    await wait_for_result(lambda: load.store.transact(write))
    assert (await group.run_command("a", "backup", str(path))).returncode == 0
    result = await group.run_command("a", "restore", str(path), "--accept-data-loss")
    assert result.returncode and "pass --metro boulder" in result.stderr
    await assert_recovered(group, load)
