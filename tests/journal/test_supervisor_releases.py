"""A supervisor beside the supervisors of earlier releases."""

from unittest import mock

import msgspec
import pytest

from hearthline.journal.etcd.watermark import CommitWatermark
from hearthline.journal.supervisor.config import ReplicaConfig, SupervisorConfig
from hearthline.journal.supervisor.decisions import DiskReport, LogPosition, Member
from hearthline.journal.supervisor.disk import ReplicaDisk
from hearthline.journal.supervisor.group import Group, Phase
from hearthline.journal.supervisor.recovery import LeaderlessRecovery
from hearthline.journal.supervisor.supervisor import Supervisor


@pytest.fixture
def config(tmp_path):
    """No test connects to these addresses."""
    replicas = tuple(
        ReplicaConfig(name, *(f"127.0.0.{number}:{port}" for port in (1, 2, 3)))
        for number, name in enumerate("abc", start=1)
    )
    return SupervisorConfig(name="b", data_directory=tmp_path, replicas=replicas)


async def test_disk_report_offers_a_copy_to_release_0_5(config):
    supervisor = Supervisor(config, ReplicaDisk(config.data_directory), mock.Mock(Group))
    assert b'"can_send_copy":true' in msgspec.json.encode(await supervisor.report_disk(b""))


@pytest.mark.parametrize("position", [None, LogPosition(3, 9)], ids=["empty", "old"])
async def test_incomplete_log_waits_for_a_source_that_serves_no_files(config, position):
    reports = {
        "a": b'{"name":"a","position":[3,10],"has_marker":true,"is_started":true,"member_id":1}',
        "c": b'{"name":"c","position":null}',
    }
    group = mock.Mock(Group)
    group.find_leader.return_value = group.fetch_manifest.return_value = None
    group.fetch_watermark.return_value = CommitWatermark(7, b"marker")
    group.fetch_disk_report.side_effect = lambda replica, _: msgspec.json.decode(
        reports[replica.name], type=DiskReport
    )
    group.fetch_members.return_value = [
        Member(member_id, [config.format_url(replica.peer_address)])
        for member_id, replica in enumerate(config.replicas, start=1)
    ]
    disk, set_phase = mock.Mock(ReplicaDisk), mock.Mock()
    report_disk = mock.AsyncMock(return_value=DiskReport("b", position, member_id=2))
    recovery = LeaderlessRecovery(config, disk, group, report_disk, set_phase)
    assert await recovery.plan_start() is None
    phase, reason = set_phase.call_args.args
    assert phase is Phase.WAITING
    assert "cannot copy the log of a" in reason
    assert "older than release 0.5" in reason
    assert disk.method_calls == [mock.call.delete_incoming_copy()]
