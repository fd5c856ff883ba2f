"""Replicas, backups and authorities that each release's own programs have written."""

import asyncio
import contextlib
import sqlite3
import subprocess

import pytest
from cryptography import x509

from hearthline.protocol.pki.authority import AUTHORITY_KEY_FILE, Authority
from hearthline.protocol.pki.certificates import get_path_length
from hearthline.protocol.pki.credentials import CREDENTIAL_FILE
from hearthline.replica import operations
from hearthline.replica.group import Group
from hearthline.store.checksums import UNVERIFIED_PREFIX
from hearthline.store.etcd.maintenance import call_method
from hearthline.store.etcd.schema import Method
from hearthline.store.interface import Transaction
from hearthline.store.witness.messages import Phase
from tests.support.commands import HEARTHLINE
from tests.support.journal import ReplicaGroup, assert_recovered, start_router_load
from tests.support.release_data import unpack_release
from tests.support.releases import MIGRATED_RELEASES, extract_release
from tests.support.sqlite_journal import open_journal
from tests.support.waiting import wait_for_result

OLD_KEY, OLD_VALUE = b"outcome/old", b"\x01\x80"


@contextlib.asynccontextmanager
async def run_old_group(directory, release, replica_count=3, has_tls=False):
    """Yield running replicas of `release` that hold `OLD_KEY`, and their cluster ID."""
    with contextlib.closing(ReplicaGroup(directory, replica_count, has_tls)) as group:
        group.commands = dict.fromkeys(group.names, extract_release(release))
        for name in group.names if release == "0.6.0" else ():
            group.update_config(name, router_admin_urls=["http://127.0.0.1:1"])
        await group.bootstrap()
        async with Group(group.config) as client:
            endpoint, put = client.get_endpoint("a"), {"key": OLD_KEY, "value": OLD_VALUE}
            reply = await wait_for_result(lambda: call_method(endpoint, Method.PUT, put, dict))
        yield group, reply["header"]["cluster_id"]


def upgrade_stopped_group(group):
    group.commands, group.config_paths = {}, dict.fromkeys(group.names, group.config_path)


async def read_old_value(store):
    result = await wait_for_result(lambda: store.transact(Transaction(reads=[OLD_KEY])))
    assert [each.value for each in result.entries] == [UNVERIFIED_PREFIX + OLD_VALUE]
    return result


@pytest.mark.parametrize(
    ("release", "replica_count", "has_tls"),
    [("0.6.0", 3, False), ("0.6.0", 1, False), *((each, 3, True) for each in MIGRATED_RELEASES)],
)
async def test_replicas_keep_their_data_and_cluster(tmp_path, release, replica_count, has_tls):
    """The last replica starts late. Afterwards it forms a bare majority with a restarted one."""
    async with run_old_group(tmp_path, release, replica_count, has_tls) as (group, cluster_id):
        group.kill(*group.names)
        upgrade_stopped_group(group)
        group.start(*group.names[:2])
        await group.wait_for_voters()
        group.start(*group.names[2:])
        await group.wait_for_voters()
        load = await start_router_load(group)
        try:
            assert (await read_old_value(load.store)).cluster_id == cluster_id
            assert (await operations.describe_group(group.config)).is_healthy
            assert all(url.startswith("https:") for url in await group.list_voter_urls())
            group.kill(*group.names[:2])
            group.start("a")
            await assert_recovered(group, load)
        finally:
            await load.close()


async def test_old_copy_of_a_replica_without_a_history_rejoins(tmp_path):
    async with run_old_group(tmp_path, "0.6.0", has_tls=True) as (group, _):
        group.kill(*group.names)
        group.back_up_disk("b")
        upgrade_stopped_group(group)
        group.start(*group.names)
        member_id = (await group.wait_for_phase("b", Phase.VOTER)).member_id
        await asyncio.sleep(1)  # The others have then saved its history.
        group.kill("b")
        group.restore_disk("b")
        group.start("b")
        assert (await group.wait_for_phase("b", Phase.VOTER)).member_id != member_id


@pytest.mark.parametrize("release", ["0.7.0", "0.8.0"])
async def test_etcd_backup_is_restored(tmp_path, release):
    """Release 0.6.0 had no backups."""
    async with run_old_group(tmp_path, release, 1) as (group, _):
        (await group.run_command("a", "backup", str(tmp_path / "backup"))).check_returncode()
        group.kill("a")
        group.erase_disk("a")
        upgrade_stopped_group(group)
        group.start("a")
        await group.wait_for_phase("a", Phase.WAITING, "is empty")
        (await group.run_command("a", "restore", str(tmp_path / "backup"))).check_returncode()
        store = await group.open_store()
        try:
            await read_old_value(store)
        finally:
            await store.close()


@pytest.mark.parametrize("release", MIGRATED_RELEASES)
async def test_sqlite_backup_is_restored_unless_it_is_damaged(tmp_path, release):
    def restore_backup():
        arguments = "restore", backup_path, "--sqlite-path", tmp_path / "restored"
        return subprocess.run([*HEARTHLINE, "journal", *arguments], capture_output=True, text=True)

    unpack_release(release, tmp_path / "state")
    journal_path, backup_path = tmp_path / "state/local.sqlite", tmp_path / "backup"
    with contextlib.closing(sqlite3.connect(journal_path)) as journal:
        query = "SELECT key, value FROM entries ORDER BY length(value) DESC"
        key, value = journal.execute(query).fetchone()
    if release == "0.6.0":  # It had no command for that.
        backup_path.write_bytes(journal_path.read_bytes())
    else:
        arguments = "journal", "backup", backup_path, "--sqlite-path", journal_path
        subprocess.run([*extract_release(release), *arguments], check=True)
    content = backup_path.read_bytes()
    backup_path.write_bytes(content.replace(value[:40], bytes(40)))
    assert "not a usable SQLite journal" in restore_backup().stderr
    backup_path.write_bytes(content)
    restore_backup().check_returncode()
    async with open_journal(tmp_path / "restored") as store:
        result = await store.transact(Transaction(reads=[key]))
    assert result.entries[0].value == UNVERIFIED_PREFIX + value


@pytest.mark.parametrize("release", MIGRATED_RELEASES)
def test_authority_gets_an_issuer_and_keeps_its_credentials(tmp_path, release):
    def issue_router(program, name, *options):
        arguments = name, "--metro", "denver", "--output-directory", tmp_path / name
        command = [*program, "credentials", "issue-router", "--authority-directory", directory]
        subprocess.run([*command, *arguments, *options], check=True)

    directory, old_program = tmp_path / "authority", extract_release(release)
    subprocess.run([*old_program, "credentials", "create-authority", directory], check=True)
    issue_router(old_program, "old")
    issue_router(HEARTHLINE, "new", "--issuer-directory", tmp_path / "issuer")
    authority = Authority.load(directory)
    assert get_path_length(authority.certificate) == 1
    for path in (tmp_path / "old" / CREDENTIAL_FILE, tmp_path / "issuer" / AUTHORITY_KEY_FILE):
        assert authority.has_issued(x509.load_pem_x509_certificate(path.read_bytes()))
