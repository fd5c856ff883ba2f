"""A light tenant beside a heavy one, and the queues of moved and flex work, in virtual time."""

import pytest
from msgspec.structs import replace

from hearthline.testbed.outcomes import get_status
from hearthline.testbed.scenario import (
    Clients,
    Engines,
    Event,
    GpuClass,
    Journal,
    Metro,
    Tenant,
)
from hearthline.testbed.simulator.engine import SimulatedEngine
from tests.support.expected_failures import expect_failure
from tests.support.simulation.blame import create_bad_request, create_metro
from tests.support.simulation.limits import LIGHT, simulate_tenants
from tests.support.simulator import METRO, create_cluster, create_request, run_requests

UNIFORM_GPUS = (GpuClass("uniform", 1, 4, 4000, 60, 0.05, 50, 40),)


def create_flex_requests(tenant, count, arrival_ms=0, **fields):
    requests = [create_request(f"{tenant}{i}", arrival_ms, 30, 2000) for i in range(count)]
    return [replace(r, row=replace(r.row, tenant=tenant), is_flex=True, **fields) for r in requests]


@pytest.mark.parametrize(
    "heavy",
    [
        Tenant("heavy", weight=0.01, requests_per_s=20, prompt_tokens=100, output_tokens=2000),
        Tenant("heavy", requests_per_s=6, prompt_tokens=20_000, deadline_ms=600_000),
        Tenant("heavy", requests_per_s=25, prompt_tokens=4000, output_tokens=20),
        Tenant("heavy", requests_per_s=6, prompt_tokens=(1000, 30_000), service_tier="flex"),
    ],
    ids=["long answers", "long deadlines", "many prompts", "flex documents"],
)
def test_light_tenant_starts_in_time_beside_a_heavy_one(heavy):
    figures = simulate_tenants(LIGHT, heavy)
    assert figures["light"]["clean_800_share"] == 1
    assert figures["light"]["tpot_p99_ms"] <= 60
    assert figures["heavy"]["gpu_time_share"] > 0.25


@pytest.mark.parametrize("seed", [0, 1, 16, 20, 36])
def test_onset_of_long_prompts_leaves_a_gpu_of_a_small_fleet(seed):
    """With the last three seeds, an unrestricted first prompt would take the reserved GPU."""
    heavy = Tenant("heavy", requests_per_s=20, prompt_tokens=12_000, output_tokens=1, start_s=1)
    changes = {"gpu_classes": (replace(UNIFORM_GPUS[0], slots=8),), "engines": Engines()}
    figures = simulate_tenants(LIGHT, heavy, duration_s=5, seed=seed, **changes)
    assert figures["light"]["clean_800_share"] == 1


def test_weights_divide_the_slots_of_an_overloaded_fleet():
    small = Tenant("small", requests_per_s=30, prompt_tokens=100, output_tokens=300)
    figures = simulate_tenants(small, replace(small, name="large", weight=3), warmup_s=8)
    assert 2 < figures["large"]["slot_share"] / figures["small"]["slot_share"] < 3.5


@pytest.mark.parametrize("entries", [(), (Metro("entry", nodes=0, traffic_share=1),)])
def test_retries_take_no_slots_from_first_attempts(entries):
    tenant = Tenant("tenant", requests_per_s=40, prompt_tokens=100, output_tokens=(100, 300))
    changes = {"metros": (Metro(METRO, nodes=12, routers=2), *entries), "forwarding": bool(entries)}
    clients = Clients(idempotency_key_share=0.5 if entries else 0)
    without_retries, with_retries = (
        simulate_tenants(tenant, clients=each, **changes)["tenant"]["clean_800_share"]
        for each in (replace(clients, max_retries=0), replace(clients, max_retries=2))
    )
    assert without_retries - 0.02 < with_retries < 0.9


def test_moved_work_of_a_full_fleet_completes_and_leaves_the_reserve():
    heavy = Tenant("heavy", requests_per_s=20, prompt_tokens=100, output_tokens=(500, 2000))
    figures = simulate_tenants(LIGHT, heavy, events=(Event(6, "reclaim", share=0.25),), warmup_s=0)
    assert figures["heavy"]["moved"] >= 8
    assert figures["light"]["ttft_800_share"] == 1


def test_tenant_that_fills_the_journal_is_refused_before_the_others():
    heavy = Tenant("heavy", requests_per_s=12, prompt_tokens=20_000, service_tier="flex")
    figures = simulate_tenants(LIGHT, heavy, journal=Journal(quota_bytes=5_000_000))
    assert figures["heavy"]["refused_share"] > 0.1
    assert figures["light"]["refused_share"] == 0


def test_flex_backlog_completes_once_through_a_reclaim_and_a_routers_death():
    events = Event(3, "reclaim"), Event(6, "kill", role="router", for_s=10)
    cluster = create_cluster(gpu_classes=UNIFORM_GPUS, events=events)
    run = run_requests(cluster, create_flex_requests("batch", 120, is_background=True))
    assert (run.violations, run.leaks) == ([], {})
    assert set(map(get_status, run.history.requests)) == {"completed"}


def test_flex_request_does_not_wait_for_another_tenants_backlog():
    requests = create_flex_requests("batch", 150) + create_flex_requests("other", 3, 2000)
    run = run_requests(create_cluster(gpu_classes=UNIFORM_GPUS), requests)
    durations_s = [each.calls[0].ended_at - each.sent_at for each in run.history.requests]
    assert max(durations_s[-3:]) < 8 < 16 < max(durations_s)


def test_steady_flex_overload_is_refused_and_starts_nothing_after_its_deadline():
    requests = create_flex_requests("batch", 120, deadline_ms=3100)
    requests = [
        replace(
            each, row=replace(each.row, arrival_ms=200 * index, prompt_tokens=3000, output_tokens=5)
        )
        for index, each in enumerate(requests)
    ]
    metros = (Metro(METRO, nodes=2, routers=1),)
    run = run_requests(create_cluster(gpu_classes=UNIFORM_GPUS, metros=metros), requests)
    assert (run.violations, run.leaks) == ([], {})
    statuses = list(map(get_status, run.history.requests))
    assert 5 * statuses.count("failed") < statuses.count("busy") < 70


def test_flex_work_that_cannot_start_by_its_deadline_is_refused_at_once():
    cluster = create_cluster(gpu_classes=UNIFORM_GPUS, metros=(Metro(METRO, nodes=4, routers=3),))
    requests = create_flex_requests("batch", 300, deadline_ms=10_000)
    requests = [replace(r, row=replace(r.row, arrival_ms=10 * i)) for i, r in enumerate(requests)]
    run = run_requests(cluster, requests)
    assert (run.violations, run.leaks) == ([], {})
    calls = [each.calls[0] for each in run.history.requests if get_status(each) == "busy"]
    assert 150 < len(calls) < 240
    assert max(call.ended_at - call.started_at for call in calls) < 0.01
    assert max(each.started_at for each in run.history.engine_runs) < run.history.started_at + 13


@expect_failure("K51: long prompts take the fast GPUs that are not reserved")
def test_flood_of_long_prompts_leaves_a_fast_gpu_of_a_small_fleet():
    light = replace(LIGHT, prompt_tokens=(300, 4000))
    heavy = Tenant("heavy", requests_per_s=25, prompt_tokens=4000, output_tokens=20)
    if simulate_tenants(light)["light"]["refused_share"]:
        raise RuntimeError("the light tenant is refused without the flood")
    for seed in range(16):  # About half of the runs have a refusal.
        assert simulate_tenants(light, heavy, seed=seed)["light"]["refused_share"] == 0


@pytest.mark.parametrize("is_flex", [False, True])
@pytest.mark.parametrize("prompt_tokens", [50, 2000])
def test_idle_gpu_takes_requests_between_another_tenants_slow_ones(
    monkeypatch, prompt_tokens, is_flex
):
    """Requests that are slow to start do not make a GPU look slow to other tenants."""
    cluster = create_metro(1)
    start_run = SimulatedEngine.start_run

    def delay_run(engine, body, connection):
        delay_s = 3 if b'"bad' in body else 0
        cluster.scheduler.main_process.call_later(delay_s, start_run, engine, body, connection)

    monkeypatch.setattr(SimulatedEngine, "start_run", delay_run)
    requests = []
    for index in range(24):
        slow = create_bad_request(index, 8000 * index, "other")
        slow = replace(slow, row=replace(slow.row, prompt_tokens=prompt_tokens))
        requests.append(replace(slow, is_background=True, is_flex=is_flex))
        if index >= 20:
            requests.append(create_request(100 + index, 8000 * index + 6000, 5, prompt_tokens))
    records = run_requests(cluster, requests).history.requests
    others = [record for record in records if record.tenant == "tenant"]
    assert [record.calls[0].http_status for record in others] == [200] * 4
