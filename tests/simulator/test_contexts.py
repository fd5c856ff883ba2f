"""A fleet whose homes have different contexts."""

import asyncio

import pytest
from msgspec.structs import replace

from hearthline.protocol.messages import StopReason
from hearthline.testbed.fake_engine.config import MODEL
from hearthline.testbed.scenario import Metro
from hearthline.testbed.simulator import cluster as cluster_module
from hearthline.testbed.simulator.engine import SimulatedEngine
from tests.support.simulation.requests import (
    create_metro,
    get_error_code,
    record_call,
    start_request,
    submit_background,
)
from tests.support.simulator import METRO, create_cluster, create_request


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


def give_first_home_a_large_context(monkeypatch):
    build_node_config = cluster_module.build_node_config

    def build_config_with_context(plan, home, settings):
        config = build_node_config(plan, home, settings)
        context_tokens = 32_768 if home.node_id == next(iter(plan.homes)) else 512
        return replace(config, engines=(replace(config.engines[0], context_tokens=context_tokens),))

    monkeypatch.setattr(cluster_module, "build_node_config", build_config_with_context)


def test_absence_of_the_only_large_home_neither_refuses_nor_truncates_for_good(monkeypatch):
    give_first_home_a_large_context(monkeypatch)
    cluster = create_metro(3, 1)
    large_id, (router_id,) = next(iter(cluster.homes)), cluster.routers

    async def submit_during_absence():
        await cluster.wait_until_ready()
        await cluster.kill("agent", large_id)
        await asyncio.sleep(15)
        assert cluster.routers[router_id].router.catalogue.get_truncation_tokens(MODEL) == 32_768
        requests = (create_request(0, 0, 10, token_count) for token_count in (6000, 200_000))
        return [get_error_code(await submit_background(cluster, router_id, r)) for r in requests]

    codes = cluster.scheduler.run(submit_during_absence())
    assert codes == ["fleet_busy", "context_length_exceeded"]


def test_flex_work_is_refused_if_only_a_neighbours_home_has_its_context(monkeypatch):
    give_first_home_a_large_context(monkeypatch)
    metros = Metro("boulder", nodes=1, routers=1), Metro(METRO, nodes=2, routers=1)
    cluster = create_cluster(metros=metros)

    async def submit_flex():
        await cluster.wait_until_ready()
        request = replace(create_request(0, 0, 10, 6000), is_flex=True)
        return get_error_code(await submit_background(cluster, f"{METRO}-router-0", request))

    assert cluster.scheduler.run(submit_flex()) == "context_length_exceeded"
