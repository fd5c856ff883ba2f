"""Bugs of the agent and the watchdog. `journal/bugs/` has a file for each ID."""

import os
import subprocess
from asyncio import sleep
from pathlib import Path
from signal import SIGCONT
from unittest.mock import Mock

import psutil
import pytest

from hearthline.node.engine import HttpEngine
from hearthline.node.engine_record import EngineRecord, Phase
from hearthline.node.watchdog.exits import release_unwatched_engine
from hearthline.node.watchdog.processes import ExternalEngine
from hearthline.protocol.messages import Pull
from hearthline.runtime import Runtime, read_lease_clock
from tests.node.test_engine_lifecycle import stop_watchdog_beside_orphaned_call
from tests.node.test_image_sizes import is_refused
from tests.node.test_learning import serve_short_requests
from tests.node.test_ollama_models import start_paused_agent
from tests.node.test_unseen_work import create_calls, with_idle_home
from tests.node.test_watchdog import with_busy_home
from tests.support.node import (
    IDLE_WATTS,
    SLOT_WATTS,
    build_engine_config,
    build_node_config,
    with_home,
)
from tests.support.waiting import wait_until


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
    assert not await stop_watchdog_beside_orphaned_call(tmp_path, monkeypatch, [1], 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K404: it must run to read cancels")
@with_busy_home
async def test_owners_engine_never_continues_calls_that_have_moved(home):
    await home.set_budget(0, 4.5)
    home.cancel_calls(home.engine)
    await sleep(1.5)
    await home.set_budget(10_000, 1)
    assert SIGCONT not in home.engine.signals


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K388: the agent has no CAP_KILL")
def test_engine_of_another_user_runs_if_the_agent_exits_last(tmp_path):
    engine = build_engine_config(pid_path=tmp_path / "engine.pid")
    config = build_node_config(state_directory=tmp_path, engines=(engine,))
    watched = ExternalEngine(config, engine, Runtime(read_lease_clock))
    with psutil.Popen(["cat"], stdin=subprocess.PIPE) as process:
        try:
            engine.pid_path.write_text(f"{process.pid}\n")
            record = watched.record
            record.process_id, record.phase = watched.find_process_id(), Phase.SUSPENDED
            process.suspend()
            wait_until(watched.is_stopped)
            watched.close(is_record_current=True)
            with pytest.MonkeyPatch.context() as patch:
                patch.setattr(os, "kill", Mock(side_effect=PermissionError))
                release_unwatched_engine(record)
            assert not watched.is_stopped()
        finally:
            process.kill()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K409: it is kept loaded")
@with_home()
async def test_paused_home_loads_no_managed_model(home, monkeypatch):
    *_, load_model = await start_paused_agent(home.runtime, monkeypatch, model_path=Path("model"))
    assert not load_model.called


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K417: its header is not read")
@with_home()
async def test_image_of_a_rare_format_with_many_pixels_is_refused(home):
    assert await is_refused(home.runtime, [b"P5 18000 18000 255 "])
