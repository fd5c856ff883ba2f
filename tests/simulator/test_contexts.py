"""A fleet whose homes have different contexts."""

import asyncio

import pytest
from msgspec.structs import replace

from hearthline.protocol.messages import StopReason
from hearthline.testbed.simulator import cluster as cluster_module
from hearthline.testbed.simulator.engine import SimulatedEngine
from tests.support.simulation.requests import (
    create_metro,
    get_error_code,
    record_call,
    start_request,
)
from tests.support.simulator import create_request


@pytest.mark.parametrize("is_queued", [True, False], ids=["queued flex", "running"])
def test_long_prompt_waits_for_the_restart_of_the_only_large_home(monkeypatch, is_queued):
    build_node_config, start_run = cluster_module.build_node_config, SimulatedEngine.start_run

    def build_config_with_context(plan, home, settings):
        config = build_node_config(plan, home, settings)
        context_tokens = 32_768 if home.node_id == next(iter(plan.homes)) else 4096
        return replace(config, engines=(replace(config.engines[0], context_tokens=context_tokens),))

    def start_run_if_it_fits(engine, body, connection):
        if engine in cluster.homes[large_id].engines:
            start_run(engine, body, connection)
        else:
            connection.refuse(StopReason.CONTEXT_OVERFLOW, "the context has 4096 tokens")

    monkeypatch.setattr(cluster_module, "build_node_config", build_config_with_context)
    monkeypatch.setattr(SimulatedEngine, "start_run", start_run_if_it_fits)
    cluster = create_metro(6, 1)
    large_id, (router_id,) = next(iter(cluster.homes)), cluster.routers

    async def restart_agent():
        await cluster.wait_until_ready()
        request = create_request(0, 0, 240, 6000)
        request_id = await start_request(cluster, router_id, request)
        if is_queued:
            request_id = await start_request(cluster, router_id, replace(request, is_flex=True))
        await asyncio.sleep(2)
        await cluster.kill("agent", large_id)
        await asyncio.sleep(2)
        await cluster.restart("agent", large_id, "intact")
        fetch = cluster.transport.fetch
        return await record_call(cluster, fetch, router_id, "tenant", request_id, 60)

    assert get_error_code(cluster.scheduler.run(restart_agent())) is None
