"""Access control, compaction and etcd's own quota, on one real replica."""

import asyncio
import os
import shutil
import ssl

import aiohttp
import pytest
from msgspec.structs import replace

from hearthline.config import ConfigError
from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.authority import Authority
from hearthline.protocol.pki.credentials import AUTHORITY_FILE, CREDENTIAL_FILE
from hearthline.replica import operations
from hearthline.replica.credentials import issue_journal_credentials
from hearthline.replica.server import serve_replica
from hearthline.store.etcd import compaction, maintenance
from hearthline.store.etcd import store as etcd_store
from hearthline.store.etcd.codec import Header
from hearthline.store.etcd.maintenance import MemberStatus
from hearthline.store.interface import StoreFullError, Transaction
from hearthline.store.witness.messages import Phase
from tests.support.journal import WITNESS_DELAY_S, run_replica_group
from tests.support.waiting import wait_for_result


@pytest.fixture(scope="module")
def group(tmp_path_factory):
    directory = tmp_path_factory.mktemp("replica")
    with run_replica_group(directory, 1, has_tls=True, backend_quota_bytes=2 << 20) as group:
        yield group


@pytest.fixture
async def store(group):
    store = await group.open_store()
    yield store
    await store.close()


async def test_router_from_a_newer_journal_does_not_make_the_disks_stale(group, start_group):
    """Its machine has moved to another metro, with the same router name and state directory."""
    newer_group, load = await start_group(1)
    await load.close()
    shutil.copytree(newer_group.directory / "witnesses", group.directory / "witnesses")
    moved_store = await group.open_store(router_id="router")
    try:
        await wait_for_result(lambda: moved_store.witness.statuses)
        await asyncio.sleep(WITNESS_DELAY_S)
        assert (await group.fetch_status("a")).phase is Phase.VOTER
        assert (await moved_store.transact(Transaction())).is_applied
    finally:
        await moved_store.close()


async def list_reachable_ports(group, credentials_directory):
    context = ssl.create_default_context(cafile=group.directory / "router" / AUTHORITY_FILE)
    context.load_verify_locations(group.directory / "a/peer-tls" / AUTHORITY_FILE)
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    if credentials_directory:
        context.load_cert_chain(credentials_directory / CREDENTIAL_FILE)
    reachable = []
    async with aiohttp.ClientSession() as session:
        for kind, path in (("client", "version"), ("peer", "members"), ("supervisor", "status")):
            address = getattr(group.config.own_replica, f"{kind}_address")
            try:
                async with session.get(f"https://{address}/{path}", ssl=context):
                    reachable.append(kind)
            except aiohttp.ClientError:
                pass
    return reachable


async def test_only_the_metros_journal_credentials_reach_a_replica(group, tmp_path):
    home = Identity(Role.NODE, "home-1", "denver")
    Authority.create(group.directory).issue_credentials(tmp_path / "home", home)
    issue_journal_credentials(group.directory, tmp_path / "boulder", "b", "boulder", ["127.0.0.1"])
    for directory in (None, tmp_path / "home", tmp_path / "boulder"):
        assert await list_reachable_ports(group, directory) == []
    own_ports = await list_reachable_ports(group, group.directory / "replica")
    assert own_ports == ["client", "supervisor"]
    assert await list_reachable_ports(group, group.directory / "a/peer-tls") == ["peer"]


async def test_commands_are_refused_on_a_working_group(group):
    with pytest.raises(ConfigError, match="already bootstrapped"):
        await operations.bootstrap_group(group.config)
    with pytest.raises(ConfigError, match="no recovery is needed"):
        await operations.force_recovery(group.config)
    with pytest.raises(ConfigError, match="in use by another supervisor"):
        await serve_replica(group.config)


async def test_space_alarm_is_cleared_by_reclaiming_history(group, store):
    async def fill_file():
        try:
            await store.transact(Transaction(puts=[(b"key", os.urandom(200_000))]))
        except StoreFullError:
            return True

    await wait_for_result(fill_file)
    put, delete = await asyncio.gather(
        store.transact(Transaction(puts=[(b"other", b"")])),
        store.transact(Transaction(deletes=[b"key"])),
        return_exceptions=True,
    )
    assert isinstance(put, StoreFullError)
    assert delete.is_applied

    async def write_after_reclaim():
        await store.reclaim_space()
        return await store.transact(Transaction(puts=[(b"key", b"small")]))

    assert (await wait_for_result(write_after_reclaim)).is_applied
    assert (await store.get_status()).used_bytes < 1 << 20


async def test_brief_peak_of_the_size_does_not_fill_the_quota(group, monkeypatch):
    fetch_status, reported_bytes, quota_bytes = maintenance.fetch_status, 0, 1 << 20

    async def fetch_changed_status(endpoint):
        status = await fetch_status(endpoint)
        return status and replace(status, db_size_in_use=reported_bytes)

    async def is_put_refused():
        await wait_for_result(store.get_status)
        try:
            await store.transact(Transaction(puts=[(b"key", b"")]))
        except StoreFullError:
            return True

    monkeypatch.setattr(maintenance, "fetch_status", fetch_changed_status)
    monkeypatch.setattr(etcd_store, "_MAX_SIZE_PEAK_S", 3600)
    store = await group.open_store(quota_bytes)
    try:
        reported_bytes = quota_bytes + 1
        assert not await is_put_refused()
        reported_bytes = 2 * quota_bytes
        assert await is_put_refused()
        reported_bytes = quota_bytes + 1
        monkeypatch.setattr(etcd_store, "_MAX_SIZE_PEAK_S", 0.2)
        await wait_for_result(is_put_refused)
        reported_bytes = quota_bytes - 1
        assert not await is_put_refused()
    finally:
        await store.close()


@pytest.mark.parametrize(("duration_s", "expected_count"), [(0, 2), (0.6, 1)])
async def test_routers_share_a_compaction_whose_duration_sets_the_interval(
    group, store, monkeypatch, duration_s, expected_count
):
    revisions = []

    async def record_compaction(endpoint, revision, timeout_s):
        revisions.append(revision)
        await asyncio.sleep(duration_s)

    monkeypatch.setattr(compaction, "compact_history", record_compaction)
    monkeypatch.setattr(compaction, "MIN_INTERVAL_S", 1.0)
    await store.transact(Transaction(deletes=[b"\0compacted-at"]))
    stores = [await group.open_store() for _ in range(3)]
    await asyncio.sleep(1.1)
    await asyncio.gather(*(each.reclaim_space() for each in stores[:2]))
    await stores[2].reclaim_space()
    assert len(revisions) == 1
    await asyncio.sleep(1.1)
    await stores[2].reclaim_space()
    await asyncio.gather(*(each.close() for each in stores))
    assert len(revisions) == expected_count


@pytest.mark.parametrize(
    ("target_multiple", "is_slow", "expected_count"),
    [(0.5, False, 0), (1.2, False, 2), (1.2, True, 0), (3, False, 0)],
)
async def test_only_a_fast_journal_just_above_its_target_is_compacted_sooner(
    store, monkeypatch, target_multiple, is_slow, expected_count
):
    revisions = []

    async def record_compaction(endpoint, revision, timeout_s):
        revisions.append(revision)

    monkeypatch.setattr(compaction, "compact_history", record_compaction)
    monkeypatch.setattr(compaction, "MIN_INTERVAL_ABOVE_TARGET_S", 0.1)
    await store.transact(Transaction(deletes=[b"\0compacted-at"]))
    compactor = compaction.Compactor(store, quota_bytes=12 << 30)
    used_bytes = int(target_multiple * compaction.TARGET_JOURNAL_BYTES)
    for _ in range(2):
        await asyncio.sleep(0.2)
        status = MemberStatus(Header(), db_size_in_use=used_bytes)
        await compactor.compact_if_due(None, status, is_slow=is_slow)
    assert len(revisions) == expected_count
