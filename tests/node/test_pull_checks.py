"""The health check that precedes a pull."""

from asyncio import sleep
from unittest.mock import AsyncMock, Mock

import pytest

from hearthline.node.engine_record import EngineRecord
from hearthline.node.engines.health import HealthMonitor
from hearthline.node.http import HttpPoller
from hearthline.protocol.messages import Pull, Report, Reserve
from tests.support.node import build_engine_config, with_home


async def start_monitor(home, monkeypatch, get_delay_s):
    """Return it, and the mock that receives its reports."""

    async def fetch_body(poller, timeout_s):
        await sleep(min(delay_s := get_delay_s(), timeout_s))
        if delay_s > timeout_s:
            raise TimeoutError
        return b""

    monkeypatch.setattr(HttpPoller, "fetch_body", fetch_body)
    health = HealthMonitor(build_engine_config(kind="vllm"), EngineRecord(), home.runtime)
    health.adapter.fetch_limits = AsyncMock(return_value=health.offered_limits)
    home.runtime.spawn_task(health.watch_health(handle_health := Mock()))
    await sleep(10)
    handle_health.assert_called_once_with(True)
    return health, handle_health


@pytest.mark.parametrize(("delay_s", "is_healthy"), [(0.001, True), (1.5, True), (60, False)])
@with_home()
async def test_pull_waits_for_an_immediate_check(home, monkeypatch, delay_s, is_healthy):
    get_delay_s, send_pull = Mock(return_value=0), Mock()
    health, handle_health = await start_monitor(home, monkeypatch, get_delay_s)
    get_delay_s.return_value = delay_s
    assert health.defer_until_checked(send_pull)
    await sleep(min(delay_s, 2) - 0.0005)
    assert not send_pull.called
    await sleep(0.005)
    send_pull.assert_called_once()
    handle_health.assert_called_with(is_healthy)


@with_home()
async def test_check_that_is_always_slow_delays_no_pull(home, monkeypatch):
    health, _ = await start_monitor(home, monkeypatch, lambda: 1)
    assert not health.defer_until_checked(Mock())


@pytest.mark.parametrize(("delay_s", "expected_count"), [(0.001, 0), (0.05, 1)])
@with_home()
async def test_slow_check_does_not_delay_the_links_probe(home, delay_s, expected_count):
    home.agent._engines[0].defer_until_checked = defer_until_checked = Mock(return_value=True)
    router, handle = home.router, 7
    router.deliver(Reserve(handle, 0, 10, [], time_left_ms=800, hold_ms=300))
    await sleep(delay_s)
    assert not router.get_messages(handle)
    defer_until_checked.call_args.args[0]()
    await sleep(0.1)
    assert router.get_messages(handle, Pull)
    ping_ids = [message.ping_id for message in router.received if isinstance(message, Report)]
    assert ping_ids.count(handle) == expected_count
