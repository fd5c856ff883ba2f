"""Disks that refuse writes. A file size limit of 0 stands in for ENOSPC, which would need root."""

import asyncio
import contextlib
import resource

import pytest

from hearthline.store.interface import StoreUnavailableError, Transaction
from hearthline.store.witness.messages import Phase
from tests.support.journal import ReplicaGroup, WriteLoad


async def test_replicas_lose_nothing_and_resume_by_themselves_once_space_is_freed(tmp_path):
    with contextlib.closing(ReplicaGroup(tmp_path, 3)) as group:
        await group.bootstrap()
        async with contextlib.AsyncExitStack() as stack:
            load = WriteLoad(await group.open_store())
            stack.push_async_callback(load.close)
            await load.wait_for_writes()

            leader = await group.wait_for_leader()
            group.set_file_size_limit(0, *group.names)
            await group.wait_for_phase(leader, Phase.WAITING)
            with pytest.raises(StoreUnavailableError):
                await load.store.transact(Transaction(puts=[(b"key", b"value")]))
            await asyncio.sleep(2)  # The supervisors try to restart etcd on the full disks.

            group.set_file_size_limit(resource.RLIM_INFINITY, *group.names)
            await group.wait_for_voters()
            assert await load.find_lost_keys() == []
