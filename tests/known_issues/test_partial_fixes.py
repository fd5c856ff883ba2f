"""The cases that a fix has left open. `journal/bugs/` has a file for each ID."""

import asyncio

from msgspec.structs import replace

from hearthline.testbed.scenario import GpuClass, Journal, Metro
from tests.support.router_parts import estimate_request
from tests.support.simulation.limits import run_logprob_batch
from tests.support.simulation.requests import expect_failure, submit_background
from tests.support.simulator import METRO, create_cluster, create_request, submit_request


@expect_failure("K183: the outputs of interactive requests are not reserved in the journal")
def test_running_requests_of_one_tenant_do_not_fill_the_journal(monkeypatch):
    monkeypatch.setattr("hearthline.store.values._MIN_COMPRESSED_BYTES", 1 << 30)
    cluster = create_cluster(
        gpu_classes=(GpuClass("fast", 1, 12, 8000, 1000, 0.0, 50, 40),),
        metros=(Metro(METRO, nodes=2, routers=1),),
        journal=Journal(quota_bytes=1_200_000),
    )
    (router_id,), request = cluster.routers, create_request(output_tokens=4000, prompt_tokens=10)
    request = replace(request, row=replace(request.row, tenant="batch"))

    async def submit_after_batch():
        await cluster.wait_until_ready()
        await asyncio.gather(*(submit_background(cluster, router_id, request) for _ in range(24)))
        await asyncio.sleep(30)
        return await submit_request(cluster, router_id, 2)

    assert cluster.scheduler.run(submit_after_batch()).calls[0].error_code is None


@expect_failure("K280: a template may drop this text, so the estimate omits it")
def test_cancelled_prompt_with_1000_words_before_a_reasoning_tag_costs_over_100_tokens():
    assert estimate_request("word " * 1000 + "</think>", role="assistant") > 100


@expect_failure("K280: a template may drop the tools, so the estimate omits them")
def test_cancelled_prompt_with_1000_words_in_a_tool_costs_over_100_tokens():
    function = {"name": "f", "description": "word " * 1000}
    assert estimate_request(tools=[{"type": "function", "function": function}]) > 100


@expect_failure("K391: before its first completion, a router cannot know how long requests run")
def test_flex_batch_that_its_reservations_delay_is_refused_or_completes(monkeypatch):
    assert set(run_logprob_batch(monkeypatch, max_tokens=8000)) == {"completed"}
