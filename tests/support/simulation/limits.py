"""Simulated tenants at their shares and limits."""

import asyncio
from pathlib import Path

import msgspec
from msgspec.structs import replace

from hearthline.router.admission.tenants import Tenants
from hearthline.router.placement.prompts import build_prompt
from hearthline.router.submitter import Submitter
from hearthline.testbed.scenario import (
    GpuClass,
    Journal,
    Metro,
    Tenant,
    load_scenario,
)
from hearthline.testbed.simulator.configs import SimulationSettings
from hearthline.testbed.simulator.runner import simulate_scenario
from tests.support.journal_simulation import fetch_result
from tests.support.simulation.blame import GPU_CLASS, submit_labelled_request
from tests.support.simulator import (
    METRO,
    create_cluster,
    create_request,
    submit_request,
)

REALISTIC = load_scenario(Path(__file__).parents[3] / "scenarios" / "heavy-tenants.toml")
LIGHT = Tenant("light", requests_per_s=2, prompt_tokens=300, output_tokens=60)


def simulate_tenants(*tenants, duration_s=16, **changes):
    """Return the figures of each tenant on 12 homes with realistic engines."""
    metros = (Metro(METRO, nodes=12, routers=2),)
    scenario = replace(REALISTIC, metros=metros, tenants=tenants, duration_s=duration_s, warmup_s=1)
    report = simulate_scenario(
        replace(scenario, **changes), SimulationSettings(token_interval_s=0.5)
    )
    assert report["violations"] == []
    assert all(each["accepted"] == each["completed"] for each in report["per_tenant"].values())
    return report["per_tenant"]


QUOTA_BYTES = 2_400_000


def run_logprob_batch(monkeypatch, max_tokens, has_earlier_completion=False):
    """Return the results of those of 48 flex requests of 2 s that an idle fleet accepts."""
    submit = Submitter.submit

    def submit_with_logprobs(self, submission):
        fields = msgspec.json.decode(submission.prompt.body)
        fields |= {"logprobs": True, "max_tokens": max_tokens}
        prompt = build_prompt(submission.tenant, fields, msgspec.json.encode(fields))
        return submit(self, replace(submission, prompt=prompt, deadline_ms=30_000))

    monkeypatch.setattr(Submitter, "submit", submit_with_logprobs)
    cluster = create_cluster(
        gpu_classes=(GpuClass("slow", 1, 32, 8000, 30, 0.0, 50, 4),),
        metros=(Metro(METRO, nodes=2, routers=1),),
        journal=Journal(quota_bytes=QUOTA_BYTES),
    )
    (router_id,), request = cluster.routers, create_request(output_tokens=60, prompt_tokens=10)
    request = replace(request, is_flex=True)

    async def submit_batch():
        await cluster.wait_until_ready()
        if has_earlier_completion:
            await submit_labelled_request(cluster, router_id, request)
            await asyncio.sleep(5)
        calls = [submit_labelled_request(cluster, router_id, request) for _ in range(48)]
        request_ids = [record.request_id for record in await asyncio.gather(*calls)]
        await asyncio.sleep(40)
        return [await fetch_result(cluster, router_id, each) for each in request_ids if each]

    return cluster.scheduler.run(submit_batch())


def create_metro(node_count, router_count):
    metro = Metro(METRO, nodes=node_count, routers=router_count)
    return create_cluster(metros=(metro,), gpu_classes=(GPU_CLASS,))


def get_error_code(record):
    return record.calls[0].error_code


def count_burst_after_pause(monkeypatch, paused_indexes):
    """Return how many of 12 concurrent requests two running routers accept at 5 requests/s."""
    monkeypatch.setattr(Tenants, "get_rate_limit", lambda self, name: 5.0)
    cluster, request = create_metro(4, 2 + len(paused_indexes)), create_request(0, 0, 1, 10)

    async def send_burst():
        await cluster.wait_until_ready()
        router_ids = list(cluster.routers)
        for index in sorted(paused_indexes, reverse=True):
            await cluster.pause("router", router_ids.pop(index))
        calls = [submit_labelled_request(cluster, each, request) for each in router_ids * 6]
        return await asyncio.gather(*calls)

    return list(map(get_error_code, cluster.scheduler.run(send_burst()))).count(None)


def is_refused_or_on_time(*, stalls_after_pull):
    cluster = create_cluster(metros=(Metro(METRO, nodes=1, routers=1),))
    (home,), (program,) = cluster.homes.values(), cluster.agents.values()

    async def submit_during_stall():
        await cluster.wait_until_ready()
        request = asyncio.create_task(submit_request(cluster, f"{METRO}-router-0", 2))
        while stalls_after_pull and not program.agent.count_resources()["holds"]:
            await asyncio.sleep(0.001)
        for engine in home.engines:
            engine.pause()
            asyncio.get_running_loop().call_later(1.5, engine.resume)
        return await request

    (call,) = cluster.scheduler.run(submit_during_stall()).calls
    return call.http_status != 200 or call.first_token_at - call.started_at <= 0.8
