"""Requests that wait to move count only against the slots that they could use."""

import asyncio

import pytest
from msgspec.structs import replace

from hearthline.testbed.simulator import cluster as cluster_module
from tests.support.background_requests import create_uniform_metro, read_records, submit_background
from tests.support.journal_simulation import run_script


@pytest.mark.parametrize("budget_watts", [0, 100])
def test_long_prompts_that_wait_leave_a_small_gpu_to_their_tenant(monkeypatch, budget_watts):
    build_node_config = cluster_module.build_node_config

    def build_config_with_context(plan, home, settings):
        config = build_node_config(plan, home, settings)
        context_tokens = 32_768 if home.node_id == next(iter(plan.homes)) else 600
        return replace(config, engines=(replace(config.engines[0], context_tokens=context_tokens),))

    monkeypatch.setattr(cluster_module, "build_node_config", build_config_with_context)
    cluster = create_uniform_metro(2, 1)
    (router_id,), (large_id, _) = cluster.routers, cluster.homes

    async def run_steps():
        for _ in range(2):  # The second pass fails if the first leaves a wrong count.
            for index in range(11):
                record = await submit_background(cluster, router_id, 900, 1000, text_key=str(index))
                assert record.request_id
                await asyncio.sleep(1)
            await cluster.set_budget(large_id, budget_watts)
            await asyncio.sleep(5)
            for _ in range(5):
                assert (await submit_background(cluster, router_id, 300)).request_id
                await asyncio.sleep(1)
            await cluster.set_budget(large_id, 10_000)
            await asyncio.sleep(150)
            assert not read_records(cluster)

    run_script(cluster, run_steps)
