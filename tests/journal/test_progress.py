"""When a running etcd counts as stalled."""

import os
from types import SimpleNamespace

import pytest

from hearthline.journal.supervisor import progress
from hearthline.journal.supervisor.config import ReplicaConfig, SupervisorConfig
from hearthline.journal.supervisor.decisions import Member
from hearthline.journal.supervisor.disk import ReplicaDisk
from hearthline.journal.supervisor.progress import STALL_TIMEOUT_S, ProgressMonitor

LEADER_ID, LEADER_INDEX = 7, 100


class FakeGroup:
    def __init__(self):
        self.leader = "b", SimpleNamespace(leader=LEADER_ID, raft_index=LEADER_INDEX)
        self.listed_ids = {}
        """The ID of replica `a` according to each replica whose etcd responds."""

    def get_endpoint(self, name):
        return name

    async def find_leader(self):
        return self.leader

    async def fetch_members(self, name):
        member_id = self.listed_ids.get(name)
        return member_id and [Member(member_id, ["http://127.0.0.1:11"])]


@pytest.fixture
def group():
    return FakeGroup()


@pytest.fixture
def monitor(tmp_path, group):
    replicas = tuple(
        ReplicaConfig(name, *(f"127.0.0.1:{number}{offset}" for offset in range(3)))
        for number, name in enumerate("abc", start=1)
    )
    return ProgressMonitor(SupervisorConfig("a", tmp_path, replicas), ReplicaDisk(tmp_path), group)


async def measure_timeout_s(monitor, etcd_pid, is_voter=False, write_files=lambda _: None):
    """Return after how many seconds `monitor` reports a stall, or None if it does not."""
    for elapsed_s in range(3 * STALL_TIMEOUT_S):
        write_files(elapsed_s)
        if await monitor.detect_stall(1000 * etcd_pid + elapsed_s, etcd_pid, is_voter):
            return elapsed_s
    return None


async def test_timeout_doubles_until_the_replica_votes(monitor):
    assert await measure_timeout_s(monitor, 1) == STALL_TIMEOUT_S
    assert await measure_timeout_s(monitor, 2) == 2 * STALL_TIMEOUT_S
    assert not await monitor.detect_stall(3000, 3, is_voter=True)
    assert await measure_timeout_s(monitor, 4) == STALL_TIMEOUT_S


async def test_receiving_a_snapshot_is_progress(monitor, tmp_path):
    path = tmp_path / "etcd/member/snap/tmp123"
    path.parent.mkdir(parents=True)
    path.touch()
    assert (
        await measure_timeout_s(monitor, 1, write_files=lambda at: os.utime(path, (at, at))) is None
    )


async def test_pause_of_the_supervisor_is_no_stall(monitor):
    for now in (0, 10 * STALL_TIMEOUT_S):
        assert not await monitor.detect_stall(now, 1, is_voter=False)


@pytest.mark.parametrize(
    ("status", "expected_s"),
    [
        (SimpleNamespace(leader=LEADER_ID, raft_applied_index=LEADER_INDEX - 1), STALL_TIMEOUT_S),
        (SimpleNamespace(leader=LEADER_ID, raft_applied_index=LEADER_INDEX), None),
        (SimpleNamespace(leader=0, raft_applied_index=LEADER_INDEX - 1), None),
        (None, None),
    ],
    ids=["behind", "idle", "cut off", "paused"],
)
async def test_voter_stalls_only_behind_its_own_leader(monitor, monkeypatch, status, expected_s):
    async def fetch_status(_):
        return status

    monkeypatch.setattr(progress, "fetch_status", fetch_status)
    assert await measure_timeout_s(monitor, 1, is_voter=True) == expected_s


@pytest.mark.parametrize(
    ("listed_ids", "expected_s"),
    [({"a": 1, "b": 1}, None), ({"a": 1, "b": 2}, STALL_TIMEOUT_S), ({"b": 1}, STALL_TIMEOUT_S)],
    ids=["waits for others", "outdated member ID", "no response"],
)
async def test_start_without_a_leader_stalls_only_if_it_cannot_vote(
    monitor, group, listed_ids, expected_s
):
    group.leader, group.listed_ids = None, listed_ids
    assert await measure_timeout_s(monitor, 1) == expected_s
