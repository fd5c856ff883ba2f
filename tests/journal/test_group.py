import asyncio
import contextlib
from types import SimpleNamespace

from hearthline.replica import operations
from hearthline.replica.group import Group
from tests.support.journal import ReplicaGroup


async def test_leader_is_found_although_its_followers_answer_first(tmp_path, monkeypatch):
    async def probe_member(_, name):
        await asyncio.sleep({"a": 0, "b": 0.15, "c": 0.3}[name])
        return SimpleNamespace(is_leader=name == "c")

    monkeypatch.setattr(Group, "probe_member", probe_member)
    with contextlib.closing(ReplicaGroup(tmp_path, 3)) as group:
        assert await operations.find_leader(group.config) == "c"
