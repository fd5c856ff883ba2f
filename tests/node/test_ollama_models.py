"""Which store a managed Ollama uses, and when the agent has an Ollama load its model."""

import os
import pwd
from asyncio import sleep
from pathlib import Path
from unittest.mock import AsyncMock, Mock, patch

import pytest

from hearthline.node.engine_record import EngineRecord
from hearthline.node.engines.client import HttpEngine
from hearthline.node.engines.health import HealthMonitor
from hearthline.node.main import _create_agent
from hearthline.node.status import _build_status
from hearthline.node.watchdog.managed_engine import ManagedEngine
from hearthline.runtime import Runtime
from tests.support.node import (
    FULL_WATTS,
    build_engine_config,
    build_node_config,
    run_in_virtual_time,
    with_home,
)
from tests.support.watchdog import create_managed_home


@pytest.mark.parametrize(
    ("model", "file_name", "store_count"),
    [("m", "b", 2), ("M:latest", "b", 2), ("m", "a", 1), ("other", "b", 1)],
)
def test_one_name_for_two_files_needs_two_stores(tmp_path, model, file_name, store_count):
    engines = tuple(
        build_engine_config(
            kind="ollama", model=name, model_path=Path(path), url=f"http://h:{port}"
        )
        for port, name, path in ((1, "m", "a"), (2, model, file_name))
    )
    user_name = pwd.getpwuid(os.geteuid()).pw_name
    config = build_node_config(state_directory=tmp_path, engines=engines, engine_user=user_name)
    environments = [ManagedEngine(config, engine, Runtime())._environment for engine in engines]
    assert len({environment.get("OLLAMA_MODELS") for environment in environments}) == store_count


async def start_paused_agent(runtime, monkeypatch, **engine_keys):
    """Return the agent, its engines, and the mock of the load for an Ollama without a model."""
    engine = build_engine_config(kind="ollama", **engine_keys)
    config, record = build_node_config(watchdog="off", engines=(engine,)), EngineRecord()
    client = HttpEngine(engine, record, runtime)
    agent, engines = _create_agent(config, [record], [client], runtime, Mock())
    adapter = client.health.adapter
    adapter.check_import, adapter.is_simulated = Mock(), AsyncMock(return_value=True)
    adapter.fetch_limits, adapter.load_model = AsyncMock(return_value=(1, 1)), AsyncMock()
    monkeypatch.setattr(
        "hearthline.node.engines.health.fetch_body", AsyncMock(return_value=b'{"models":[]}')
    )
    monkeypatch.setattr(type(agent.lease), "get_newest_watts", lambda *_: FULL_WATTS)
    agent.set_pause_reason("paused")
    runtime.spawn_task(client.watch_health(Mock()))
    await sleep(60)
    return agent, engines, adapter.load_model


@pytest.mark.parametrize("keys", [{}, {"model_path": Path("model")}])
@with_home()
async def test_paused_home_leaves_the_model_unloaded(home, monkeypatch, keys):
    agent, engines, load_model = await start_paused_agent(home.runtime, monkeypatch, **keys)
    assert not load_model.called
    assert not _build_status(agent, engines, home.runtime).gpus[0].has_failed
    agent.set_pause_reason(None)
    await sleep(5)
    assert load_model.called


@with_home()
async def test_model_that_waits_for_power_is_no_failure(home, monkeypatch):
    agent, engines, load_model = await start_paused_agent(home.runtime, monkeypatch)
    monkeypatch.setattr(type(agent.lease), "get_newest_watts", lambda *_: 0)
    agent.set_pause_reason(None)
    await sleep(5)
    assert not load_model.called
    assert not _build_status(agent, engines, home.runtime).gpus[0].has_failed


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("kind", ["ollama", None])
def test_import_spares_the_model_of_the_owners_ollama(tmp_path, kind, order):
    managed = build_engine_config(kind="ollama", model_path=Path("a"), url="http://h:1")
    engines = (managed, build_engine_config(kind=kind))[::order]
    user_name = pwd.getpwuid(os.geteuid()).pw_name
    config = build_node_config(state_directory=tmp_path, engines=engines, engine_user=user_name)
    assert "OLLAMA_MODELS" in ManagedEngine(config, managed, Runtime())._environment


@pytest.mark.parametrize("failing_method", ["fetch_limits", "load_model", None])
@run_in_virtual_time(create_managed_home)
async def test_refused_model_is_not_loading(home, failing_method):
    """A managed Ollama holds power for a load only while one may be running."""

    async def load_slowly():
        await sleep(60)

    await home.set_budget(FULL_WATTS, 1)
    record = home.engine.record
    monitor = HealthMonitor(build_engine_config(kind="ollama"), record, home.runtime)
    monitor.adapter.fetch_limits, monitor.adapter.load_model = AsyncMock(), load_slowly
    if failing_method:
        setattr(monitor.adapter, failing_method, AsyncMock(side_effect=ValueError("refused")))
    with patch(
        "hearthline.node.engines.health.fetch_body", AsyncMock(return_value=b'{"models":[]}')
    ):
        home.runtime.spawn_task(monitor.watch_health(lambda _: None))
        await sleep(10)
    assert not record.is_loading
    assert record.has_hidden_work(home.runtime.get_time()) == (failing_method is None)
