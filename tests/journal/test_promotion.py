"""A learner votes only after it has applied everything that its leader has committed."""

from unittest import mock

import pytest

from hearthline.replica import membership
from hearthline.store.etcd.codec import Header
from hearthline.store.etcd.maintenance import MemberStatus


@pytest.mark.parametrize(("applied_index", "is_promoted"), [(99, False), (100, True)])
async def test_learner_is_promoted_at_the_leaders_commit_index(
    monkeypatch, applied_index, is_promoted
):
    leader = MemberStatus(Header(member_id=1), raft_index=100)
    own = MemberStatus(Header(), raft_index=100, raft_applied_index=applied_index, is_learner=True)
    monkeypatch.setattr(membership, "fetch_status", mock.AsyncMock(return_value=own))
    monkeypatch.setattr(membership, "call_method", call_method := mock.AsyncMock())
    group = mock.Mock(
        find_leader=mock.AsyncMock(return_value=("b", leader)), get_write_timeout_s=lambda: 0.2
    )

    await membership.promote_if_caught_up(group, "a")

    assert call_method.called is is_promoted
