"""Open bugs after engine crashes. `journal/bugs/` has a file for each ID."""

import asyncio

import pytest

from hearthline.protocol.messages import CrashHistory, Grant, Stopped
from hearthline.testbed.scenario import Engines, Metro
from tests.node.test_scheduler import FLEX
from tests.simulator.test_bills import submit
from tests.simulator.test_blame import report_crash
from tests.simulator.test_crash_isolation import GPU_CLASS, create_metro
from tests.simulator.test_waiting_work import crash_only_usable_engine
from tests.support.node import with_home
from tests.support.simulator import METRO, create_cluster, make_call, submit_request


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K281: each runs alone on its GPU")
def test_requests_that_two_crashes_hit_restart_while_slots_are_free():
    cluster = create_metro(2)
    (crashed_id, other_id), (router_id,) = cluster.homes, cluster.routers

    async def crash_engines():
        await cluster.set_budget(other_id, 0)
        await cluster.wait_until_ready()
        for _ in range(6):
            await submit_request(cluster, router_id, 900, is_background=True)
        await cluster.set_budget(other_id, 1000)
        for home_id, delay_s in ((crashed_id, 3), (other_id, 8)):
            await asyncio.sleep(delay_s)
            (engine,) = cluster.homes[home_id].engines
            report_crash(engine)
            engine.start()
        await asyncio.sleep(10)
        return sum(len(home.engines[0].outputs) for home in cluster.homes.values())

    assert cluster.scheduler.run(crash_engines()) == 6


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K286: three requests preempt it")
@with_home()
async def test_flex_request_that_two_crashes_hit_is_not_preempted_beside_free_slots(home):
    handle = home.router.reserve(**FLEX, is_suspect=True).handle
    home.router.deliver(Grant(handle, "flex", 1, b"{}", False, crashes=CrashHistory(2, 100)))
    home.engine.calls[0].emit_text(token_count=10)
    home.router.start_attempt()
    await asyncio.sleep(0.5)
    assert home.router.get_messages(handle, Stopped) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K481: the engine seems to work")
def test_late_crashes_of_the_only_usable_engine_are_not_blamed_on_a_request():
    assert crash_only_usable_engine([3, 15, 20]).error_code != "engine_crashed"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K510: equal counts pass for proof")
def test_request_survives_two_crashes_at_one_token_during_long_prefills():
    cluster = create_cluster(
        metros=(Metro(METRO, nodes=2, routers=1),),
        gpu_classes=(GPU_CLASS,),
        engines=Engines(prefill_chunk_tokens=128),
    )
    (first_id, second_id), (router_id,) = cluster.homes, cluster.routers

    async def wait_for_tokens(engine, token_count):
        async with asyncio.timeout(60):
            while not any(o.record.token_count >= token_count for o in engine.outputs.values()):
                await asyncio.sleep(0.01)

    async def crash_during_prefill(home_id, index):
        (engine,) = cluster.homes[home_id].engines
        await wait_for_tokens(engine, 60)
        other = await submit(cluster, router_id, index, prompt_tokens=10_000, is_background=True)
        await wait_for_tokens(engine, 90)
        if all(output.record.token_count for output in engine.outputs.values()):
            raise RuntimeError("expected a running prefill at the crash")
        report_crash(engine)
        await make_call(cluster, other, "cancel", router_id)

    async def run_script():
        await cluster.set_budget(second_id, 0)
        await cluster.wait_until_ready()
        record = await submit(cluster, router_id, token_count=600, is_background=True)
        await crash_during_prefill(first_id, 1)
        await cluster.set_budget(second_id, 1000)
        await crash_during_prefill(second_id, 2)
        for home in cluster.homes.values():
            home.engines[0].start()
        return await make_call(cluster, record, "fetch", router_id, 300)

    assert cluster.scheduler.run(run_script()).error_code != "engine_crashed"
