"""A managed Ollama holds power for a load only while one may be running."""

from asyncio import sleep
from unittest.mock import AsyncMock, patch

import pytest

from hearthline.node.engines.health import HealthMonitor
from tests.support.node import FULL_WATTS, build_engine_config, run_in_virtual_time
from tests.support.watchdog import create_managed_home


@pytest.mark.parametrize("failing_method", ["fetch_limits", "load_model", None])
@run_in_virtual_time(create_managed_home)
async def test_refused_model_is_not_loading(home, failing_method):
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
