"""Accepted work that waits for a GPU starts on an idle one."""

import asyncio
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from hearthline.node.scheduling.ledger import GrantRejectedError
from hearthline.protocol.messages import StopReason
from hearthline.testbed.scenario import Metro
from hearthline.testbed.simulator import cluster as cluster_module
from tests.support.background_requests import (
    create_uniform_metro,
    list_runs,
    read_records,
    submit_background,
)
from tests.support.journal_simulation import run_script
from tests.support.simulation.blame import (
    GPU_CLASS,
    crash_only_usable_engine,
    report_crash,
    submit_crashing_requests,
)
from tests.support.simulator import METRO, create_cluster, make_call


@pytest.mark.parametrize("large_index", range(6))
def test_moved_prompts_use_the_only_gpu_that_fits_them(monkeypatch, large_index):
    build_node_config = cluster_module.build_node_config

    def build_config_with_context(plan, home, settings):
        config = build_node_config(plan, home, settings)
        context_tokens = 32_768 if home.node_id == list(plan.homes)[large_index] else 3000
        return replace(config, engines=(replace(config.engines[0], context_tokens=context_tokens),))

    monkeypatch.setattr(cluster_module, "build_node_config", build_config_with_context)
    cluster = create_uniform_metro(6, 1)
    (router_id,), large_id = cluster.routers, list(cluster.homes)[large_index]

    async def cut_power():
        await cluster.wait_until_ready()
        for index in range(10):
            record = await submit_background(cluster, router_id, 3000, 4000, text_key=str(index))
            assert record.request_id
            await asyncio.sleep(8)
        for node_id in cluster.homes:
            await cluster.set_budget(node_id, 10_000 if node_id == large_id else 100)
        await cluster.kill("node", large_id)  # A cached prompt would fit the reserve.
        await asyncio.sleep(5)
        await cluster.restart("node", large_id, "intact")
        await asyncio.sleep(300)

    cluster.scheduler.run(cut_power())
    assert not read_records(cluster)


@pytest.mark.parametrize("is_flex", [False, True])
@pytest.mark.parametrize("commit_s", [1.2, 2.5])
def test_commit_that_outlasts_the_hold_starts_waiting_work(monkeypatch, is_flex, commit_s):
    monkeypatch.setattr(GrantRejectedError, "__init__", reject_grant := Mock(return_value=None))
    cluster = create_uniform_metro(7, 2, slot_count=4)
    idle_id, *other_ids = cluster.homes

    async def delay_journal():
        await cluster.wait_until_ready()
        for node_id in cluster.homes if is_flex else [idle_id]:
            await cluster.set_budget(node_id, 0)
        await asyncio.sleep(3)
        for router_id in [*cluster.routers] * 8:
            assert (await submit_background(cluster, router_id, 200, is_flex=is_flex)).request_id
        delays_s = dict.fromkeys(cluster.routers, commit_s)
        cluster.journals[METRO].reply_delay_s_by_host.update(delays_s)
        for node_id in other_ids:
            await cluster.set_budget(node_id, 0)
        await cluster.set_budget(idle_id, 10_000)
        await asyncio.sleep(70)

    cluster.scheduler.run(delay_journal())
    assert sum(not run.is_cancelled for run in list_runs(cluster)) == 16
    assert reject_grant.call_count <= 8, reject_grant.call_count


@pytest.mark.parametrize("is_other_faulty", [False, True])
@pytest.mark.parametrize("failure_code", ["attempts_exhausted", "engine_crashed"])
def test_one_faulty_home_does_not_use_up_the_attempts(is_other_faulty, failure_code):
    cluster = create_uniform_metro(2, 1)
    (router_id,) = cluster.routers

    def fail_run(body, connection):
        is_crash = failure_code == "engine_crashed"
        connection.refuse(StopReason.ENGINE_CRASHED if is_crash else StopReason.ENGINE_FAILED, "")

    async def cut_power():
        await cluster.wait_until_ready()
        record = await submit_background(cluster, router_id, 300)
        await asyncio.sleep(2)
        idle_id, busy_id = sorted(
            cluster.homes, key=lambda k: len(cluster.homes[k].engines[0].outputs)
        )
        for node_id in (idle_id, busy_id) if is_other_faulty else (idle_id,):
            cluster.homes[node_id].engines[0].start_run = fail_run
        await cluster.set_budget(busy_id, 0)
        await asyncio.sleep(60)
        await cluster.set_budget(busy_id, 10_000)
        await asyncio.sleep(30)
        return await make_call(cluster, record, "fetch", router_id, 1)

    expected_code = failure_code if is_other_faulty else None
    assert cluster.scheduler.run(cut_power()).error_code == expected_code


def test_request_that_two_late_crashes_hit_restarts_on_the_only_usable_home():
    assert crash_only_usable_engine([3, 15]).result == "completed"


@pytest.mark.parametrize("is_flex", [False, True])
def test_third_attempt_uses_a_home_that_becomes_usable_after_the_second_crash(is_flex):
    cluster = create_uniform_metro(2, 1)
    (faulty_id, healthy_id), (router_id,) = cluster.homes, cluster.routers
    (engine,) = cluster.homes[faulty_id].engines

    async def crash_engine():
        await cluster.set_budget(faulty_id, 0)
        await cluster.wait_until_ready()
        await submit_background(cluster, router_id, 3600, tenant="other")  # Flex work waits for it.
        fleet = cluster.routers[router_id].router.fleet
        fleet.set_withheld(healthy_id, "test", True)
        await cluster.set_budget(faulty_id, 10_000)
        await asyncio.sleep(2)
        records = [
            await submit_background(cluster, router_id, 450, is_flex=is_flex)
            for _ in range(1 if is_flex else 3)
        ]
        crash_count = 0
        for _ in range(1500):
            await asyncio.sleep(0.1)
            due_count = 90 + 30 * crash_count
            if any(output.record.token_count > due_count for output in engine.outputs.values()):
                report_crash(engine)
                crash_count += 1
                await asyncio.sleep(1)
                fleet.set_withheld(healthy_id, "test", crash_count < 2)
                await asyncio.sleep(2)
                engine.start()
        calls = [await make_call(cluster, record, "fetch", router_id, 60) for record in records]
        return crash_count, {call.result for call in calls}

    assert cluster.scheduler.run(crash_engine()) == (2, {"completed"})


@pytest.mark.parametrize("router_count", [1, 2])
def test_crashing_tenant_is_refused_while_the_other_home_has_no_power(router_count):
    cluster = create_uniform_metro(2, router_count)
    error_code = submit_crashing_requests(cluster, has_valid_requests=True)
    assert error_code == "crash_limit_exceeded"


def test_moved_work_leaves_the_reserved_slots_of_an_idle_gpu():
    cluster = create_uniform_metro(4, 1)
    (router_id,) = cluster.routers

    async def restore_one_home():
        await cluster.wait_until_ready()
        for _ in range(36):
            assert (await submit_background(cluster, router_id, 1800)).request_id
        for node_id in cluster.homes:
            await cluster.set_budget(node_id, 0)
        await asyncio.sleep(10)
        await cluster.set_budget(next(iter(cluster.homes)), 10_000)
        await asyncio.sleep(10)
        return await submit_background(cluster, router_id, tenant="other")

    assert cluster.scheduler.run(restore_one_home()).request_id


def test_late_crashes_of_the_only_usable_engine_are_not_blamed_on_a_request():
    assert crash_only_usable_engine([3, 15, 20], restores_power=True).result == "completed"


def test_tenant_that_crashes_the_only_usable_engine_at_varying_points_is_refused():
    cluster = create_uniform_metro(2, 1)
    (usable_id, other_id), (router_id,) = cluster.homes, cluster.routers
    (engine,) = cluster.homes[usable_id].engines

    async def crash_engine():
        await cluster.set_budget(other_id, 0)
        await cluster.wait_until_ready()
        for _ in range(3):
            assert (await submit_background(cluster, router_id, 900)).request_id
            for delay_s in (2, 4, 6):
                while not engine.outputs:
                    await asyncio.sleep(0.1)
                await asyncio.sleep(delay_s)
                report_crash(engine)
                engine.start()
            await asyncio.sleep(3)
        return await submit_background(cluster, router_id)

    assert cluster.scheduler.run(crash_engine()).calls[0].error_code == "crash_limit_exceeded"


def test_crashing_tenant_is_refused_although_the_only_usable_engine_completes_nothing():
    cluster = create_uniform_metro(2, 1)
    assert submit_crashing_requests(cluster, has_valid_requests=False) == "crash_limit_exceeded"


def test_crashing_tenant_is_refused_although_the_second_gpu_of_the_home_is_stopped():
    metro = Metro(METRO, nodes=2, dual_gpu_share=1.0)
    cluster = create_cluster(metros=(metro,), gpu_classes=(GPU_CLASS,))
    assert submit_crashing_requests(cluster, has_valid_requests=True) == "crash_limit_exceeded"


@pytest.mark.parametrize("budget_watts", [0, 100])
def test_long_prompts_that_wait_leave_a_small_gpu_to_their_tenant(monkeypatch, budget_watts):
    """Requests that wait to move count only against the slots that they could use."""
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
