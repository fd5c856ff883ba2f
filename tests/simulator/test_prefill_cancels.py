"""A cancel before the first token is billed like any other."""

import asyncio

from hearthline.testbed.scenario import GpuClass, Metro
from tests.support.simulation.bills import run_and_read_bills, submit
from tests.support.simulator import METRO, create_cluster, make_call


def test_request_that_is_cancelled_in_its_prefill_pays_for_the_prompt():
    gpu_class = GpuClass("test", 1.0, 12, 8000, 30, 0.0, 50, 25)
    cluster = create_cluster(metros=(Metro(METRO, nodes=1, routers=1),), gpu_classes=(gpu_class,))
    (router_id,) = cluster.routers

    async def cancel_request():
        record = await submit(cluster, router_id, prompt_tokens=24_000, is_background=True)
        await asyncio.sleep(2)
        await make_call(cluster, record, "cancel", router_id)

    ((prompt_tokens, completion_tokens),) = run_and_read_bills(cluster, cancel_request)[0].values()
    assert (prompt_tokens > 0, completion_tokens) == (True, 0)
