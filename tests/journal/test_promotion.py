"""A learner votes only after it has applied everything that its leader has committed."""

from unittest import mock

import pytest

from hearthline.journal.etcd.codec import Header
from hearthline.journal.etcd.maintenance import MemberStatus
from hearthline.journal.supervisor import membership, supervisor
from hearthline.journal.supervisor.disk import ReplicaDisk


@pytest.mark.parametrize(("applied_index", "is_promoted"), [(99, False), (100, True)])
async def test_learner_is_promoted_at_the_leaders_commit_index(
    tmp_path, monkeypatch, applied_index, is_promoted
):
    leader = MemberStatus(Header(member_id=1), raft_index=100)
    own = MemberStatus(Header(), raft_index=100, raft_applied_index=applied_index, is_learner=True)
    monkeypatch.setattr(supervisor, "fetch_status", mock.AsyncMock(return_value=own))
    monkeypatch.setattr(membership, "promote_learner", promote_learner := mock.AsyncMock())
    group = mock.Mock(find_leader=mock.AsyncMock(return_value=("b", leader)))
    disk = ReplicaDisk(tmp_path)
    disk.prepare_learner()

    await supervisor.Supervisor(mock.MagicMock(), disk, group)._advance_to_voter()

    assert promote_learner.called is is_promoted
    assert (tmp_path / "learner").exists() is not is_promoted
