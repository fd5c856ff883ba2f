"""When a supervisor suspends etcd to lengthen its election timeout (K439, K2181)."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from hearthline.replica import election_clock

_FSYNC_S = 0.35


@pytest.mark.parametrize(("leaderless_s", "is_suspended"), [(0.6, False), (2.0, True)])
async def test_only_a_lasting_leader_loss_suspends_etcd(monkeypatch, leaderless_s, is_suspended):
    """On slow disks, a live leader's followers repeatedly lose it for about one fsync."""
    kill, replica = Mock(), Mock(etcd_status=Mock(leader=1, raft_index=5))
    replica.config = Mock(heartbeat_interval_ms=20, replicas="abc")
    replica.exchange.get_last_write_duration_s.return_value = _FSYNC_S
    report = Mock(is_stale=False, last_write_duration_s=_FSYNC_S)
    replica.exchange.get_reports.return_value = {"b": report, "c": report}
    monkeypatch.setattr(election_clock, "os", Mock(kill=kill))
    monkeypatch.setattr(election_clock, "fetch_status", AsyncMock(return_value=replica.etcd_status))

    task = asyncio.create_task(election_clock.ElectionClock(replica, 0, 200, lambda: True).run())
    for _ in range(2):
        replica.etcd_status.leader = 0
        await asyncio.sleep(leaderless_s)
        replica.etcd_status.leader = 1
        await asyncio.sleep(0.3)
    task.cancel()

    assert kill.called == is_suspended
