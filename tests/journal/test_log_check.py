"""What an incomplete replay of a sole voter's log proves."""

from unittest import mock

import pytest

from hearthline.replica import isolation
from hearthline.replica.state import ReplicaState
from hearthline.replica.supervisor import Supervisor


@pytest.mark.parametrize(("commit_index", "is_stale"), [(0, False), (189, True), (297, False)])
async def test_only_a_published_commit_index_shows_a_short_log(monkeypatch, commit_index, is_stale):
    """etcd reports that it leads before the fsync of its election, and its commit index after."""
    progress = isolation.Progress(applied_index=189, commit_index=commit_index, has_leader=1)
    replay = isolation.Replay(progress=progress)
    monkeypatch.setattr(isolation, "replay_log", mock.AsyncMock(return_value=replay))
    exchange = mock.AsyncMock(state=ReplicaState("a", durable_index=295))
    replica = mock.Mock(exchange=exchange, failed_start_count=0, revocations=None)
    await Supervisor(replica)._check_log(mock.Mock())
    assert bool(exchange.state.stale_reason) == is_stale
