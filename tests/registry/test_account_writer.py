"""A tenant's change returns only when no router can give a new key a final 401."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from hearthline.router.registry.account_writer import AccountWriter
from hearthline.router.registry.follower import MAX_READ_AGE_S
from hearthline.router.rpc.methods import PeerUnavailableError
from hearthline.runtime import Runtime
from tests.support.virtual_loop import VirtualLoop


@pytest.mark.parametrize(
    ("reply", "expected_s"),
    [(True, 0), (False, MAX_READ_AGE_S), (PeerUnavailableError, MAX_READ_AGE_S)],
)
def test_change_outlasts_the_copy_of_a_metro_that_does_not_confirm_it(reply, expected_s):
    async def measure_change_s():
        get_time = asyncio.get_running_loop().time
        follower = Mock(log=Mock(advanced_at=-1, append_changes=AsyncMock()))
        first_routers = Mock(call=AsyncMock(side_effect=[True, reply]))
        first_routers.list_metros.return_value = ["east", "west"]
        writer = AccountWriter(follower, first_routers, Runtime(get_time, get_time))
        started_at = get_time()
        await writer.apply_changes("acme", "admin-key", [])
        return get_time() - started_at

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        assert runner.run(measure_change_s()) == pytest.approx(expected_s, abs=0.01)
