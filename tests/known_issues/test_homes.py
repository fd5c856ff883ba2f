"""Bugs of the agent and the watchdog. `journal/bugs/` has a file for each ID."""

from asyncio import sleep
from signal import SIGCONT
from unittest.mock import Mock

import pytest

from hearthline.node.engine_record import AgentPhase, EngineRecord
from hearthline.node.engines.client import HttpEngine
from hearthline.protocol.messages import Pull
from tests.support.node import (
    IDLE_WATTS,
    SLOT_WATTS,
    build_engine_config,
    with_home,
)
from tests.support.node_scheduling import create_calls, serve_short_requests, with_idle_home
from tests.support.watchdog import stop_watchdog_beside_orphaned_call, with_busy_home


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K31: it waits for the full budget")
@with_busy_home
async def test_owners_engine_returns_under_a_lasting_partial_cut(home):
    await home.set_budget(2 * IDLE_WATTS + SLOT_WATTS, 5)
    home.engine.set_counts(0, 0)
    await sleep(600)
    assert SIGCONT in home.engine.signals


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K30: it is taken for a tool call")
@with_home()
async def test_hung_request_with_tools_is_noticed_within_a_minute(home):
    engine, listener = HttpEngine(build_engine_config(), EngineRecord(), home.runtime), Mock()
    engine.send_request = Mock()
    tools = b'"tools": [{"type": "function", "function": {"name": "f"}}]'
    body = b'{"model": "m", "messages": [{"role": "user", "content": "Hi"}], %b}' % tools
    engine.start_call(body, listener)
    await sleep(60)
    listener.reset_mock()
    await sleep(5)
    assert not listener.handle_progress.called


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K283: no evidence of the stops")
@with_idle_home
async def test_partial_cut_spares_the_stream_of_an_unknown_server_that_fits(home):
    calls = create_calls(home)
    _, *excess_calls = [calls.start_call(b"", Mock()) for _ in range(4)]
    await home.set_budget(2 * IDLE_WATTS + SLOT_WATTS, 2.3)
    for call in excess_calls:
        call.cancel()
    await sleep(5)
    assert not home.engine.signals


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K53: nothing signals the engine")
@with_home()
async def test_home_without_a_watchdog_stops_an_engine_that_ignores_cancels(home):
    home.engine.cancel_delay_s = None
    home.router.start_attempt()
    home.panel.budget_watts = 0
    await sleep(3)
    assert home.engine.calls[0].is_closed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K353: one tenant's samples only")
@with_home()
async def test_throttled_gpu_refuses_the_first_request_of_another_tenant(home):
    """The agent gets the same inputs if tenant 1's requests are slow by themselves."""
    await serve_short_requests(home, 1.5, 30, tenant_key=1)
    assert not isinstance(home.router.reserve(30, tenant_key=2), Pull)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K300: its work exceeds the lease")
async def test_engine_that_a_cut_suspends_after_the_agents_exit_is_continued(tmp_path, monkeypatch):
    assert not await stop_watchdog_beside_orphaned_call(
        tmp_path, monkeypatch, [1], 0, AgentPhase.EXITED
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K404: it must run to read cancels")
@with_busy_home
async def test_owners_engine_never_continues_calls_that_have_moved(home):
    await home.set_budget(0, 4.5)
    home.cancel_calls(home.engine)
    await sleep(1.5)
    await home.set_budget(10_000, 1)
    assert SIGCONT not in home.engine.signals
