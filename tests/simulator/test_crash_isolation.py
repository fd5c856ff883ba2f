"""A crashing request is found during others' prefills, and the others restart at once."""

import asyncio

import pytest
from msgspec.structs import replace

from hearthline.testbed.outcomes import get_last_call, get_status
from hearthline.testbed.scenario import Engines, Metro
from tests.support.expected_failures import expect_failure
from tests.support.simulation.bills import submit
from tests.support.simulation.blame import (
    GPU_CLASS,
    create_bad_request,
    create_metro,
    report_crash,
    split_records,
    submit_labelled_request,
)
from tests.support.simulator import (
    METRO,
    create_cluster,
    create_request,
    make_call,
    run_requests,
    submit_request,
)


async def crash_at_tokens(cluster, token_counts):
    """Crash each run of "bad0" at its count: in another's prefill, or else 15 tokens later."""
    for token_count in token_counts:
        for _ in range(3000):
            await asyncio.sleep(0.01)
            if engine := find_due_engine(cluster, token_count):
                report_crash(engine)
                await asyncio.sleep(0.2)
                engine.start()
                break


def find_due_engine(cluster, token_count):
    for engine in (home.engines[0] for home in cluster.homes.values()):
        runs = [output.record for output in engine.outputs.values()]
        due_count = token_count + 15 * all(run.token_count for run in runs)
        if any(run.request_label == "bad0" and run.token_count >= due_count for run in runs):
            return engine
    return None


@pytest.mark.parametrize(
    ("token_counts", "max_crash_count"), [([1] * 5, 2), ([40, 80, 120, 160, 200], 3)]
)
def test_request_that_crashes_engines_in_others_prefills_is_found(token_counts, max_crash_count):
    cluster, bad_request = create_metro(6), create_bad_request(0, 1000, "other")
    requests = [create_request(index, 100 * index, 5, 3000) for index in range(1, 300)]
    requests.append(replace(bad_request, row=replace(bad_request.row, output_tokens=600)))
    requests.sort(key=lambda request: request.row.arrival_ms)
    run = run_requests(cluster, requests, lambda: crash_at_tokens(cluster, token_counts))
    (bad,), others = split_records(run)
    assert get_last_call(bad).error_code == "engine_crashed"
    assert sum(each.request_label == "bad0" for each in run.history.engine_runs) == max_crash_count
    assert "failed" not in {get_status(record) for record in others}


def test_requests_of_a_crashed_engine_restart_while_slots_are_free():
    cluster = create_metro(2)
    (crashed_id, other_id), (router_id,) = cluster.homes, cluster.routers

    async def crash_engine():
        await cluster.set_budget(other_id, 0)
        await cluster.wait_until_ready()
        for _ in range(6):
            await submit_request(cluster, router_id, 900, is_background=True)
        await cluster.set_budget(other_id, 1000)
        await asyncio.sleep(3)
        (engine,) = cluster.homes[crashed_id].engines
        report_crash(engine)
        engine.start()
        await asyncio.sleep(10)

    cluster.scheduler.run(crash_engine())
    assert len(cluster.collect_history(0, [], []).engine_runs) == 12


async def restart_engine(cluster, home_id, downtime_s=0):
    (engine,) = cluster.homes[home_id].engines
    report_crash(engine)
    await asyncio.sleep(downtime_s)
    engine.start()


@pytest.mark.parametrize("downtime_s", [0, 4, 15])
@pytest.mark.parametrize(("is_reversed", "seed"), [(False, 1), (True, 1), (False, 4)])
def test_requests_that_two_crashes_hit_leave_a_gpu_to_new_work(is_reversed, seed, downtime_s):
    """With seed 4, searches begin between one isolated request's grant and the next report."""
    cluster = create_metro(2, seed=seed)
    (crashed_id, other_id), (router_id,) = (
        sorted(cluster.homes, reverse=is_reversed),
        cluster.routers,
    )

    async def run_script():
        await cluster.set_budget(other_id, 0)
        await cluster.wait_until_ready()
        records = [
            await submit_request(cluster, router_id, 900, is_background=True) for _ in range(6)
        ]
        await cluster.set_budget(other_id, 1000)
        await asyncio.sleep(3)
        await restart_engine(cluster, crashed_id)
        await asyncio.sleep(8)
        await restart_engine(cluster, other_id, downtime_s)
        await asyncio.sleep(3)
        for _ in range(40):
            assert (await submit_request(cluster, router_id, 5)).calls[0].result == "completed"
            await asyncio.sleep(2)
        for record in records:
            assert (await make_call(cluster, record, "fetch", router_id, 600)).result == "completed"

    cluster.scheduler.run(run_script())


def test_flex_request_that_two_crashes_hit_completes_beside_interactive_work():
    cluster = create_metro(1)
    (home_id,), (router_id,) = cluster.homes, cluster.routers

    async def run_script():
        await cluster.wait_until_ready()
        request = replace(create_request(1, output_tokens=600), is_flex=True)
        record = await submit_labelled_request(cluster, router_id, request)
        for delay_s in (3, 10):
            await asyncio.sleep(delay_s)
            await restart_engine(cluster, home_id)
        for _ in range(15):
            await asyncio.sleep(4)
            assert (await submit_request(cluster, router_id, 5)).calls[0].result == "completed"
        return await make_call(cluster, record, "fetch", router_id, 0)

    assert cluster.scheduler.run(run_script()).result == "completed"
    runs = cluster.collect_history(0, [], []).engine_runs
    assert sum(run.request_label == "r1" for run in runs) == 6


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


@expect_failure("K281: each runs alone on its GPU")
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
