"""Access control, the log reader and etcd's own quota, on one real replica."""

import asyncio
import os
import random
import shutil
import ssl

import aiohttp
import msgspec
import pytest

from hearthline.config import ConfigError
from hearthline.journal.etcd import compaction
from hearthline.journal.etcd.maintenance import call_method
from hearthline.journal.store import StoreFullError, Transaction
from hearthline.journal.supervisor import operations
from hearthline.journal.supervisor.credentials import issue_journal_credentials
from hearthline.journal.supervisor.decisions import DiskReport
from hearthline.journal.supervisor.disk import ReplicaDisk
from hearthline.journal.supervisor.group import Group
from hearthline.journal.supervisor.log_copy import LogCopier
from hearthline.journal.supervisor.log_edits import commit_whole_log
from hearthline.journal.supervisor.manifest import Manifest, read_manifest
from hearthline.journal.supervisor.raft_log import read_log_tail
from hearthline.journal.supervisor.server import serve_replica
from hearthline.protocol.authority import Authority
from hearthline.protocol.credentials import AUTHORITY_FILE, CREDENTIAL_FILE
from hearthline.protocol.link import Identity, Role
from tests.support.journal import run_replica_group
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


async def write_value(store, value):
    return await wait_for_result(lambda: store.transact(Transaction(puts=[(b"key", value)])))


async def list_reachable_ports(group, credentials_directory):
    context = ssl.create_default_context(cafile=group.directory / "router" / AUTHORITY_FILE)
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
    assert own_ports == ["client", "peer", "supervisor"]


async def test_commands_are_refused_on_a_working_group(group):
    with pytest.raises(ConfigError, match="already bootstrapped"):
        await operations.bootstrap_group(group.config)
    with pytest.raises(ConfigError, match="no recovery is needed"):
        await operations.force_recovery(group.config)
    with pytest.raises(ConfigError, match="in use by another supervisor"):
        await serve_replica(group.config)


async def test_log_reader_agrees_with_etcd(group, store):
    await write_value(store, b"value")
    marker = (await store.get_watermark()).marker
    async with Group(group.config) as client:
        _, status = await client.find_leader()
    tail = read_log_tail(group.directory / "a" / "etcd", marker)
    assert (tail.position.entry_index, tail.has_marker) == (status.raft_index, True)
    assert not read_log_tail(group.directory / "a" / "etcd", marker + b"other").has_marker


async def test_log_reader_stops_at_any_damaged_record(group, store, tmp_path):
    await write_value(store, b"value")
    marker = (await store.get_watermark()).marker
    intact = read_log_tail(group.directory / "a" / "etcd")
    with intact.segment_path.open("rb") as file:
        data = file.read(intact.end_offset)
    path = tmp_path / "member" / "wal" / intact.segment_path.name
    path.parent.mkdir(parents=True)
    rng = random.Random(0)
    for _ in range(50):
        offset = rng.randrange(data.rindex(marker))
        path.write_bytes(data[:offset] + rng.choice([b"", rng.randbytes(64) + data[offset + 64 :]]))
        tail = read_log_tail(tmp_path, marker)
        assert not tail.has_marker
        assert tail.position is None or tail.position < intact.position


async def test_committing_a_torn_log_appends_a_valid_record(group, store, tmp_path):
    await write_value(store, b"value")
    shutil.copytree(group.directory / "a" / "etcd" / "member" / "wal", tmp_path / "member" / "wal")
    os.truncate(read_log_tail(tmp_path).segment_path, read_log_tail(tmp_path).end_offset - 9)
    before = read_log_tail(tmp_path)
    commit_whole_log(tmp_path)
    after = read_log_tail(tmp_path)
    assert after.position == before.position
    assert before.end_offset < after.end_offset == after.segment_path.stat().st_size
    shutil.rmtree(tmp_path / "member")


async def copy_own_log(group, store, directory, transform_chunk=None):
    """Copy the running replica's data to `directory`, and return the watermark's marker."""
    await write_value(store, b"value")
    marker = (await store.get_watermark()).marker

    class LeaderlessGroup(Group):
        async def find_leader(self):
            return None

        async def fetch_members(self, name):
            (member,) = await super().fetch_members(name)
            return [msgspec.structs.replace(member, member_id=5)]

        async def stream_file(self, name, path, size_bytes):
            async for chunk in super().stream_file(name, path, size_bytes):
                is_transformed = transform_chunk and path.endswith(".wal")
                yield await transform_chunk(chunk) if is_transformed else chunk

    async with LeaderlessGroup(group.config) as client:
        # etcd commits its database up to 100 ms after a write, and at once for this method.
        await call_method(client.get_endpoint("a"), b"maintenance/defragment", {}, object, 30)
        source = await client.fetch_disk_report(group.config.own_replica, marker)
        copier = LogCopier(group.config, ReplicaDisk(directory), client)
        await copier.copy_log(DiskReport("a", None), source, marker)
    return marker


async def test_copied_log_has_the_same_entries_a_new_term_and_no_vote(group, store, tmp_path):
    marker = await copy_own_log(group, store, tmp_path)
    original = read_log_tail(group.directory / "a" / "etcd")
    copy = ReplicaDisk(tmp_path).read_voter_log(marker)
    assert (copy.position, copy.commit_index) == (original.position, original.commit_index)
    assert (copy.has_marker, copy.member_id, copy.vote) == (True, 5, 0)
    assert copy.term > original.term


async def test_damaged_or_changing_data_is_not_installed(group, store, tmp_path):
    async def corrupt_chunk(chunk):
        return chunk.replace(b"value", b"VALUE")

    async def change_database(chunk):
        disk = ReplicaDisk(group.directory / "a")
        version = read_manifest(disk).database_version
        await write_value(store, b"other")
        await wait_for_result(lambda: read_manifest(disk).database_version != version)
        return chunk

    for transform_chunk, message in (
        (corrupt_chunk, "invalid record"),
        (change_database, "changed"),
    ):
        with pytest.raises(OSError, match=message):
            await copy_own_log(group, store, tmp_path, transform_chunk)
        assert list(tmp_path.iterdir()) == []


async def test_only_etcds_data_files_are_sent_or_accepted(group):
    async with Group(group.config) as client:
        for path in (
            "..%2F..%2Fjournal.toml",
            "member/snap/db%2F..%2F..%2F..%2F..%2F..%2Fjournal.toml",
        ):
            with pytest.raises(OSError, match="404"):
                await anext(client.stream_file("a", path, 1))
    with pytest.raises(msgspec.ValidationError):
        msgspec.json.decode(
            msgspec.json.encode(Manifest(b"", {"../member/snap/db": 1})), type=Manifest
        )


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
