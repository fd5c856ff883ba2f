"""A restart loads the database once, and its checks block no other replica."""

import asyncio
import contextlib

from hearthline.config import load_config
from hearthline.replica.config import SupervisorConfig
from hearthline.replica.credentials import issue_journal_credentials
from hearthline.replica.disk_monitor import parse_metrics
from hearthline.replica.group import Group
from hearthline.store.etcd.maintenance import commit_barrier
from tests.support.journal import ReplicaGroup, assert_recovered
from tests.support.waiting import wait_for_result

HASH_COUNT_METRIC = "etcd_mvcc_hash_rev_duration_seconds_count"


async def restart_replicas(group, load, *names):
    """Start the stopped replicas `names`, and return how often each has started etcd."""
    paths = [group.directory / f"{name}.starts" for name in names]
    for name, path in zip(names, paths, strict=True):
        path.write_text("")
        group.wrap_etcd(name, f"echo >> {path}")
    group.start(*names)
    await assert_recovered(group, load)
    return [len(path.read_text()) for path in paths]


async def count_hashes(group):
    async with Group(group.config) as client:
        texts = [await wait_for_result(lambda n=n: client.fetch_metrics(n)) for n in group.names]
    return sum(parse_metrics(text, HASH_COUNT_METRIC)[0] for text in texts)


async def test_replica_starts_etcd_once_and_no_etcd_hashes(start_group):
    """K1970, K1976."""
    group, load = await start_group()
    group.kill("c")
    await load.wait_for_writes()
    assert await restart_replicas(group, load, "c") == [1]
    assert await count_hashes(group) == 0


async def test_replica_behind_the_leaders_log_copies_the_database_once(start_group):
    """K1970, K1976."""
    group, load = await start_group()
    group.kill("c")
    async with Group(group.config) as client:
        endpoint = client.get_endpoint(await group.wait_for_leader())
        for _ in range(80):
            calls = (wait_for_result(lambda: commit_barrier(endpoint, 10)) for _ in range(100))
            await asyncio.gather(*calls)
    inode = (path := group.directory / "c/etcd/member/snap/db").stat().st_ino
    assert await restart_replicas(group, load, "c") == [1]
    assert path.stat().st_ino != inode
    assert await count_hashes(group) == 0


async def test_replicas_that_start_together_restart_no_etcd(start_group):
    """K1070: a restart after the comparison lost the other replica's first proposal."""
    group, load = await start_group()
    group.kill(*group.names)
    assert await restart_replicas(group, load, *group.names) == [1, 1, 1]


async def test_replica_restarts_with_a_certificate_that_lacks_127_0_0_1(tmp_path):
    """K2232."""
    with contextlib.closing(ReplicaGroup(tmp_path, 1, has_tls=True)) as group:
        issue_journal_credentials(tmp_path, tmp_path / "replica", "a", "denver", ["127.0.0.2"])
        path = group.config_path
        path.write_text(path.read_text().replace("127.0.0.1", "127.0.0.2"))
        group.config = load_config(path, SupervisorConfig)
        await group.bootstrap()
        group.kill("a")
        group.start("a")
        await group.wait_for_voters()
