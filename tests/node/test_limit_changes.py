"""What the agent does once it has inspected an engine."""

import asyncio
import json
from unittest.mock import AsyncMock, Mock

import pytest

from hearthline.node import main
from hearthline.node.agent import RESTARTING_REASON
from hearthline.node.engine_record import EngineRecord
from hearthline.node.engines.client import HttpEngine
from hearthline.runtime import Runtime
from tests.support.engine_calls import encode_response, serve_script
from tests.support.node import build_engine_config, build_node_config, with_home


@pytest.mark.parametrize("owner", ["testbed", "an unknown server"])
async def test_real_engine_gets_no_work_without_a_watchdog(owner):
    async def respond(body, writer):
        writer.write(
            encode_response(200, json.dumps({"data": [{"id": "m", "owned_by": owner}]}).encode())
        )

    async with serve_script(respond) as url:
        engine, record, runtime = build_engine_config(url=url), EngineRecord(), Runtime()
        client, results = HttpEngine(engine, record, runtime), asyncio.Queue()
        config = build_node_config(watchdog="off", engines=(engine,))
        main._create_agent(config, [record], [client], runtime, Mock())
        runtime.spawn_task(client.watch_health(results.put_nowait))
        is_healthy = await results.get()
        await runtime.cancel_tasks()
    assert is_healthy == (owner == "testbed")
    assert is_healthy or b'`watchdog` is "off"' in record.health_error


async def test_agent_drains_before_it_restarts_for_other_limits(tmp_path, monkeypatch):
    agent = Mock(drain=AsyncMock(), stop=AsyncMock())

    def create_agent(config, records, clients, runtime, network):
        clients[0].health.has_other_limits.set()
        return agent, []

    monkeypatch.setattr(main, "_create_agent", create_agent)
    for name in ("save_directories", "publish_status", "watch_pauses"):
        monkeypatch.setattr(main, name, AsyncMock())
    monkeypatch.setattr(main, "HomeCalls", lambda *_: AsyncMock())
    config = build_node_config(state_directory=tmp_path)
    await main._run_agent(config, [EngineRecord() for _ in config.engines], AsyncMock(), Mock())
    assert [call[0] for call in agent.method_calls[-2:]] == ["drain", "stop"]


@with_home()
async def test_drain_for_a_restart_lets_streams_finish_and_outlasts_the_pause_check(home):
    home.router.start_attempt()
    drain = asyncio.create_task(home.agent.drain(RESTARTING_REASON))
    await asyncio.sleep(1)
    home.agent.set_pause_reason(None)
    assert home.agent.pause_reason == RESTARTING_REASON
    assert not (drain.done() or home.engine.calls[0].is_closed)
    drain.cancel()
