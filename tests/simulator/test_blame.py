"""A request that crashes engines, and a home that refuses everything, harm nobody else."""

import asyncio
import math

import pytest
from msgspec.structs import replace

from hearthline.node.scheduling.ledger import SlotLedger
from hearthline.protocol.messages import Grant, StopReason
from hearthline.testbed.outcomes import get_last_call, get_status
from hearthline.testbed.scenario import GpuClass, Metro
from tests.support.background_requests import create_uniform_metro
from tests.support.expected_failures import check_setup, expect_failure
from tests.support.simulation.blame import (
    create_bad_request,
    intercept_runs,
    report_crash,
    split_records,
)
from tests.support.simulator import (
    METRO,
    create_cluster,
    create_request,
    make_call,
    run_requests,
    submit_request,
)


def run_crashing_requests(monkeypatch, crash_delay_s, seed):
    """Return the records of the crashing requests and of the others, and the runs by label."""
    cluster = create_cluster(metros=(Metro(METRO, nodes=8, routers=3),), seed=seed)

    def crash_engine(engine, label, connection):
        if label.startswith("bad"):
            cluster.scheduler.main_process.call_later(crash_delay_s, report_crash, engine)
            cluster.scheduler.main_process.call_later(2, engine.start)

    requests = [create_request(index, 500 * index, 200, 100) for index in range(60)]
    requests += [create_bad_request(index, 4000 * (index + 1), "other") for index in range(7)]
    requests.sort(key=lambda request: request.row.arrival_ms)
    with monkeypatch.context() as patch:
        run_counts = intercept_runs(patch, crash_engine)
        return *split_records(run_requests(cluster, requests)), run_counts


@expect_failure("K281: the only GPU with free slots isolates a suspect")
def test_request_is_accepted_beside_a_stream_that_two_unexplained_crashes_have_hit():
    cluster = create_uniform_metro(1, 1)
    (router_id,), (home,) = cluster.routers, cluster.homes.values()

    async def crash_engine():
        await cluster.wait_until_ready()
        await submit_request(cluster, router_id, 900, is_background=True)
        for delay_s in (3, 8):
            await asyncio.sleep(delay_s)
            report_crash(home.engines[0])
            home.engines[0].start()
        await asyncio.sleep(8)
        check_setup(home.engines[0].outputs, "the request to run a third time")
        return await submit_request(cluster, router_id, 5)

    assert cluster.scheduler.run(crash_engine()).calls[0].result == "completed"


@pytest.mark.parametrize("crash_delay_s", [0, 0.25], ids=["in prefill", "in decoding"])
def test_crashing_requests_fail_alone_and_their_tenant_is_stopped(monkeypatch, crash_delay_s):
    bad, others, run_counts = run_crashing_requests(monkeypatch, crash_delay_s, 1)
    assert {get_status(record) for record in others} == {"completed"}
    codes = [get_last_call(record).error_code for record in bad]
    # The third verdict needs a tick to reach the other routers.
    proven_at = min(c.ended_at for c in bad[2].calls if c.error_code == "engine_crashed")
    min_count, max_count = (
        sum(record.calls[0].started_at < proven_at + delay_s for record in bad)
        for delay_s in (0, 0.3)
    )
    assert min_count <= (admitted_count := codes.count("engine_crashed")) <= max_count <= 4
    assert set(codes[:admitted_count]) == {"engine_crashed"}
    assert set(codes[admitted_count:]) == {"crash_limit_exceeded"}
    assert len({record.calls[0].router_id for record in bad}) > 1
    assert max(run_counts[record.label] for record in bad) == 2


@pytest.mark.parametrize("seed", range(3))
def test_request_waits_for_a_briefly_isolated_gpu_beside_full_small_ones(monkeypatch, seed):
    gpu_classes = (
        GpuClass("small", 0.8, 1, 8000, 40, 0.05, 50, 40),
        GpuClass("large", 0.2, 16, 8000, 40, 0.05, 50, 10),
    )
    cluster = create_cluster(gpu_classes=gpu_classes, metros=(Metro(METRO, nodes=5),), seed=seed)
    isolated_until, has_capacity = [math.inf], SlotLedger._has_capacity

    def check_isolation(ledger, reservation, now):
        is_isolated = reservation.gpu.config.slots > 1 and now < isolated_until[0]
        return not is_isolated and has_capacity(ledger, reservation, now)

    async def end_isolation():
        isolated_until[0] = cluster.scheduler.now + 4.4

    monkeypatch.setattr(SlotLedger, "_has_capacity", check_isolation)
    requests = [create_request(index, 1000 * index, 400, 100) for index in range(5)]
    requests = [replace(r, row=replace(r.row, tenant=r.label)) for r in requests]
    run = run_requests(cluster, requests, end_isolation)
    assert {get_status(record) for record in run.history.requests} == {"completed"}


@pytest.mark.parametrize("usable_index", range(4))
def test_request_takes_a_reserved_slot_while_the_other_gpus_are_isolated(monkeypatch, usable_index):
    gpu_class = GpuClass("test", 1.0, 4, 8000, 40, 0.05, 50, 10)
    cluster = create_cluster(gpu_classes=(gpu_class,), metros=(Metro(METRO, nodes=4, routers=1),))
    has_capacity = SlotLedger._has_capacity

    def check_isolation(ledger, reservation, now):
        is_usable = ledger is list(cluster.agents.values())[usable_index].agent.ledger
        return is_usable and has_capacity(ledger, reservation, now)

    monkeypatch.setattr(SlotLedger, "_has_capacity", check_isolation)
    requests = [create_request(index, 1000 * index, 200, 400) for index in range(4)]
    run = run_requests(cluster, requests)
    assert {get_status(record) for record in run.history.requests} == {"completed"}


def create_crashing_cluster(monkeypatch, node_count, router_count, crash_delay_s):
    cluster = create_cluster(metros=(Metro(METRO, nodes=node_count, routers=router_count),))

    def crash_engine(engine, label, connection):
        if label.startswith("bad"):
            cluster.scheduler.main_process.call_later(crash_delay_s, report_crash, engine)
            cluster.scheduler.main_process.call_later(crash_delay_s + 2, engine.start)

    return cluster, intercept_runs(monkeypatch, crash_engine)


def test_flex_bystanders_are_separated_from_the_request_that_crashed_their_engine(monkeypatch):
    bad_request = create_bad_request(0, 0, "other")
    requests = [replace(bad_request, row=replace(bad_request.row, output_tokens=500))]
    requests += [create_request(index, 0, 200, 50) for index in range(1, 6)]
    cluster, _ = create_crashing_cluster(monkeypatch, 2, 2, crash_delay_s=1)
    run = run_requests(cluster, [replace(request, is_flex=True) for request in requests])
    (bad,), others = split_records(run)
    assert get_last_call(bad).error_code == "engine_crashed"
    assert {get_status(record) for record in others} == {"completed"}


def test_queued_flex_work_of_a_tenant_that_crashes_engines_is_not_started(monkeypatch):
    requests = [create_bad_request(index, 0, "other") for index in range(40)]
    requests += [create_request(index, 8000, 50, 50) for index in range(40, 50)]
    cluster, run_counts = create_crashing_cluster(monkeypatch, 3, 2, crash_delay_s=0)
    requests, records = [replace(request, is_flex=True) for request in requests], []

    async def replay_requests():
        started_at = await cluster.wait_until_ready()
        cluster.runtime.spawn_task(
            cluster.create_client().replay(requests, started_at, records.append)
        )
        await asyncio.sleep(60)

    cluster.scheduler.run(replay_requests())
    assert sum(run_counts[f"bad{index}"] for index in range(40)) <= 15
    assert [get_status(each) for each in records if each.tenant == "tenant"] == ["completed"] * 10


@pytest.mark.parametrize("reason", [StopReason.INVALID_REQUEST, StopReason.CONTEXT_OVERFLOW])
def test_home_that_refuses_everything_fails_no_valid_request(monkeypatch, reason):
    cluster = create_cluster()
    broken_home = max(cluster.homes.values(), key=lambda home: home.engines[0].config.slots)

    def refuse_run(engine, label, connection):
        is_refused = engine in broken_home.engines or label.startswith("bad")
        if is_refused:
            connection.refuse(reason, "refused by the test")
        return is_refused

    run_counts = intercept_runs(monkeypatch, refuse_run)
    requests = [
        create_request(index, 200 * index, 20, 50)
        if index % 20
        else create_bad_request(index, 200 * index, "tenant")
        for index in range(1, 200)
    ]
    bad, valid = split_records(run_requests(cluster, requests))
    assert {get_status(record) for record in valid} == {"completed"}
    assert {get_status(record) for record in bad} == {"failed"}
    assert max(record.calls[0].ended_at - record.calls[0].started_at for record in bad) < 1
    assert len(requests) + len(bad) < run_counts.total() < 1.15 * len(requests)


def count_crashes(cluster, tenant="tenant"):
    router = next(iter(cluster.routers.values())).router
    return router.capacity.counters.get_crash_count(tenant, router.runtime.get_time())


def test_cancels_after_one_crash_count_it_at_most_once():
    cluster = create_cluster(metros=(Metro(METRO, nodes=2, routers=3),))
    home_id, home = max(cluster.homes.items(), key=lambda each: each[1].engines[0].config.slots)
    (engine,), router_ids = home.engines, list(cluster.routers)

    async def run_script():
        next(other for other in cluster.homes.values() if other is not home).panel.set_budget(0)
        await asyncio.sleep(4)
        records = [
            await submit_request(cluster, router_id, 900, is_background=True)
            for router_id in [*router_ids, router_ids[0]]
        ]
        await asyncio.sleep(2)
        for router in cluster.routers.values():
            router.router.fleet.set_withheld(home_id, "test", True)
        report_crash(engine)
        await asyncio.sleep(1)
        calls = [make_call(cluster, record, "cancel", router_ids[0]) for record in records]
        assert {call.error_code for call in await asyncio.gather(*calls)} == {"request_cancelled"}
        engine.start()
        for router in cluster.routers.values():
            router.router.fleet.set_withheld(home_id, "test", False)
        await asyncio.sleep(5)
        assert 0 < count_crashes(cluster) <= 1
        assert (await submit_request(cluster, router_ids[0])).calls[0].result == "completed"

    assert run_requests(cluster, [], run_script).leaks == {}


def test_crashed_home_is_not_avoided_in_favour_of_a_drained_one(monkeypatch):
    cluster = create_cluster(metros=(Metro(METRO, nodes=2, routers=1),))
    (router_id,), drained_id = cluster.routers, next(iter(cluster.homes))

    def crash_first_run(engine, label, connection):
        if run_counts[label] == 1:
            connection.refuse(StopReason.ENGINE_CRASHED, "killed by the test")
        return run_counts[label] == 1

    run_counts = intercept_runs(monkeypatch, crash_first_run)

    async def run_script():
        cluster.routers[router_id].router.fleet.set_withheld(drained_id, "test", True)
        record = await submit_request(cluster, router_id, 200, is_background=True)
        assert (await make_call(cluster, record, "fetch", router_id, 60)).result == "completed"

    run_requests(cluster, [], run_script)


def test_request_returns_to_a_restarted_agent_while_the_other_home_takes_no_work():
    """K2460."""
    cluster = create_cluster(metros=(Metro(METRO, nodes=2, routers=1),))
    (router_id,), (drained_id, node_id) = cluster.routers, cluster.homes
    grant_times = []

    def record_grant(_, message):
        if isinstance(message, Grant):
            grant_times.append(cluster.runtime.get_time())

    async def run_script():
        cluster.routers[router_id].router.fleet.set_withheld(drained_id, "test", True)
        record = await submit_request(cluster, router_id, 200, is_background=True)
        await asyncio.sleep(1)
        await cluster.kill("agent", node_id)
        await cluster.restart("agent", node_id, "intact")
        assert (await make_call(cluster, record, "fetch", router_id, 60)).result == "completed"
        assert grant_times[1] - grant_times[0] < 5

    cluster.fabric.observers.append(record_grant)
    run_requests(cluster, [], run_script)


def test_one_refusal_does_not_stand_while_another_home_is_merely_busy(monkeypatch):
    cluster = create_cluster(metros=(Metro(METRO, nodes=2, routers=1),))
    (router_id,), (broken_id, node_id) = cluster.routers, cluster.homes
    (sound_engine,) = cluster.homes[node_id].engines

    def refuse_run(engine, label, connection):
        if engine is not sound_engine:
            connection.refuse(StopReason.INVALID_REQUEST, "refused by the test")
        return engine is not sound_engine

    intercept_runs(monkeypatch, refuse_run)

    async def run_script():
        fleet = cluster.routers[router_id].router.fleet
        fleet.set_withheld(broken_id, "test", True)
        while len(sound_engine.outputs) < sound_engine.config.slots:
            await submit_request(cluster, router_id, 3000, is_background=True)
            await asyncio.sleep(0.3)
        fleet.set_withheld(broken_id, "test", False)
        record = await submit_request(cluster, router_id, 10, is_background=True)
        call = await make_call(cluster, record, "fetch", router_id, 600)
        assert (call.result, call.ended_at - call.started_at > 30) == ("completed", True)

    run_requests(cluster, [], run_script)


@pytest.mark.parametrize("fault", ["restart", "reclaim"])
def test_home_that_keeps_losing_a_request_does_not_get_its_last_attempt(fault):
    cluster = create_cluster(metros=(Metro(METRO, nodes=2, routers=1),))
    (router_id,), (faulty_id, other_id) = cluster.routers, cluster.homes
    faulty, other = cluster.homes.values()

    async def interrupt_attempts():
        await cluster.wait_until_ready()
        other.panel.set_budget(0)
        await asyncio.sleep(4)
        record = await submit_request(cluster, router_id, 600, is_background=True)
        for _ in range(8):
            await asyncio.sleep(4)
            if fault == "restart":
                await cluster.restart("agent", faulty_id, "intact")
            else:
                faulty.panel.set_budget(0)
            await asyncio.sleep(4)
            faulty.panel.set_budget(10_000)
        other.panel.set_budget(10_000)
        return await make_call(cluster, record, "fetch", router_id, 60)

    assert cluster.scheduler.run(interrupt_attempts()).result == "completed"
    runs = cluster.collect_history(0, [], []).engine_runs
    assert max(runs, key=lambda run: run.started_at).node_id == other_id
