import contextlib

import pytest

from tests.support.journal import ReplicaGroup, start_router_load


@pytest.fixture
async def start_group(tmp_path):
    """Return an async function that starts real replicas, and one router's write load on them."""
    async with contextlib.AsyncExitStack() as stack:

        async def start(replica_count=3, has_tls=True, commands=(), **settings):
            group = ReplicaGroup(tmp_path, replica_count, has_tls, **settings)
            stack.callback(group.close)
            group.commands.update(commands)
            await group.bootstrap()
            load = await start_router_load(group, max_delay_s=0)
            stack.push_async_callback(load.close)
            return group, load

        yield start
