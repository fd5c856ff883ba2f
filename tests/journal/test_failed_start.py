"""The supervisor stops an etcd that cannot become a voter."""

import asyncio
from unittest import mock

import pytest

from hearthline.replica import member, membership
from hearthline.store.witness.messages import Phase


@pytest.mark.parametrize(
    ("phase", "has_leader", "is_member", "expected"),
    [
        (Phase.STARTING, True, True, "did not become a voter in time"),
        (Phase.LEARNER, True, False, "has removed this learner"),
        (Phase.STARTING, False, True, None),
        (Phase.VOTER, True, True, None),
    ],
)
async def test_start_fails_only_beside_a_leader(
    monkeypatch, phase, has_leader, is_member, expected
):
    monkeypatch.setattr(member, "START_TIMEOUT_S", 0.003)
    monkeypatch.setattr(member, "_START_CHECK_INTERVAL_S", 0.001)
    monkeypatch.setattr(membership, "has_own_member", mock.AsyncMock(return_value=is_member))
    replica = mock.Mock(phase=phase, failed_start_count=0)
    replica.group.find_leader = mock.AsyncMock(return_value=("b", None) if has_leader else None)
    detection = member.MemberRunner(replica, lambda: False)._detect_failed_start()
    if expected:
        assert expected in await detection
    else:
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(detection, 0.1)
