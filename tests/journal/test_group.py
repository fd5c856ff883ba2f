import asyncio
import contextlib
from types import SimpleNamespace
from unittest.mock import AsyncMock

from hearthline.replica import operations
from hearthline.replica.group import Group
from hearthline.store.witness.messages import Phase
from tests.support.journal import ReplicaGroup


async def test_leader_is_found_although_its_followers_answer_first(tmp_path, monkeypatch):
    async def probe_member(_, name):
        await asyncio.sleep({"a": 0, "b": 0.15, "c": 0.3}[name])
        return SimpleNamespace(is_leader=name == "c")

    monkeypatch.setattr(Group, "probe_member", probe_member)
    with contextlib.closing(ReplicaGroup(tmp_path, 3)) as group:
        assert await operations.find_leader(group.config) == "c"


async def test_status_of_voters_outlasts_an_election(tmp_path, monkeypatch):
    voter = SimpleNamespace(name="a", phase=Phase.VOTER, regression="")
    monkeypatch.setattr(Group, "find_leader", AsyncMock(side_effect=[None, ("b", None)]))
    monkeypatch.setattr(Group, "fetch_supervisor_status", AsyncMock(return_value=voter))
    monkeypatch.setattr(operations, "find_inconsistency", AsyncMock(return_value=None))
    monkeypatch.setattr(operations, "_find_unlisted_voters", AsyncMock(return_value=(None, ())))
    with contextlib.closing(ReplicaGroup(tmp_path, 3)) as group:
        assert (await operations.describe_group(group.config)).is_healthy
