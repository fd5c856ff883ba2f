"""Audits over minutes of simulated traffic."""

import asyncio
import functools
import json

import pytest
from msgspec.structs import replace

from hearthline.registry.models import Canary, Model
from hearthline.testbed.fake_engine.config import MODEL
from hearthline.testbed.outcomes import get_status
from hearthline.testbed.scenario import Event, GpuClass, Metro
from hearthline.testbed.simulator.home import SimulatedAgent
from hearthline.testbed.workload.bodies import build_body
from tests.support.background_requests import submit_background
from tests.support.expected_failures import check_setup, expect_failure, expect_failure_if
from tests.support.journal_simulation import run_script
from tests.support.simulation.audits import (
    TENANTS,
    corrupt_home,
    create_one_slot_cluster,
    find_fastest_home,
    inflate_customers_prompt,
    run_overload,
    truncate_answer,
)
from tests.support.simulation.bills import count_received_tokens
from tests.support.simulation.requests import complete_request
from tests.support.simulator import (
    METRO,
    create_cluster,
    create_request,
    run_requests,
    submit_request,
)

ROUTER_ID = f"{METRO}-router-0"
SHORT_CANARY = Canary("Describe the tides.", pattern=r"^\w+\.0 ?$")
WRONG_CANARY = Canary("Describe the tides.", pattern="^never")


def run_traffic(cluster, corrupted_ids=(), edit_request=None, tenant_count=2):
    """Corrupt the homes after 5 s, and return the run and each router's quarantines 60 s later."""
    quarantined_ids = []

    async def corrupt_homes():
        await asyncio.sleep(5)
        for node_id in corrupted_ids:
            corrupt_home(cluster.homes[node_id], edit_request)
        await asyncio.sleep(60)
        for server in cluster.routers.values():
            quarantined_ids.append(sorted(server.router.auditor.quarantines.by_home))

    requests = [create_request(index, 1000 + 250 * index, 60, 100) for index in range(260)]
    requests = [
        replace(request, row=replace(request.row, tenant=TENANTS[index % tenant_count].name))
        for index, request in enumerate(requests)
    ]
    return run_requests(cluster, requests, corrupt_homes), quarantined_ids


@pytest.mark.parametrize(
    ("edit_request", "tenant_count", "is_quarantined"),
    [
        (truncate_answer, 1, True),
        (inflate_customers_prompt, 2, True),
        (inflate_customers_prompt, 1, False),
    ],
)
def test_home_that_turns_bad_is_quarantined_within_a_minute_but_not_on_one_tenants_evidence(
    edit_request, tenant_count, is_quarantined, monkeypatch
):
    # The load generator's `fake_*` fields would exempt its requests from sampling.
    monkeypatch.setattr("hearthline.router.audit.evidence.is_plain_request", lambda request: True)
    cluster = create_cluster(audits=True, tenants=TENANTS)
    node_id = find_fastest_home(cluster)
    _, quarantined_ids = run_traffic(cluster, [node_id], edit_request, tenant_count)
    assert quarantined_ids == [[node_id] * is_quarantined] * 3


def test_canary_that_every_home_fails_suspends_audits_and_stops_no_home():
    cluster = create_cluster(audits=True, tenants=TENANTS)
    run, quarantined_ids = run_traffic(cluster, list(cluster.homes), truncate_answer)
    assert quarantined_ids == [[]] * 3
    assert any(server.router.auditor.suspended_models for server in cluster.routers.values())
    assert all(record.request_id for record in run.history.requests)


def test_power_cuts_and_router_pauses_quarantine_no_home_and_break_no_promise():
    events = (
        Event(10, "reclaim", share=0.5, for_s=20),
        Event(25, "pause", role="router", count=1, for_s=5),
    )
    run, quarantined_ids = run_traffic(create_cluster(audits=True, tenants=TENANTS, events=events))
    assert (quarantined_ids, run.violations, run.leaks) == ([[]] * 3, [], {})


def test_anomalies_that_every_home_shows_quarantine_none(monkeypatch):
    monkeypatch.setattr("hearthline.router.audit.evidence.is_plain_request", lambda request: True)
    cluster = create_cluster(audits=True, tenants=TENANTS)
    _, quarantined_ids = run_traffic(cluster, list(cluster.homes), inflate_customers_prompt)
    assert quarantined_ids == [[]] * 3


def test_wrong_canaries_quarantine_no_home_that_gets_power_before_the_others():
    cluster = create_cluster(audits=True, metros=(Metro(METRO, nodes=4, routers=1),))
    watts_by_home = {home: home.panel.budget_watts for home in cluster.homes.values()}
    for home in watts_by_home:
        corrupt_home(home, truncate_answer)
        home.panel.set_budget(0)

    async def restore_power():
        for home, watts in watts_by_home.items():
            await asyncio.sleep(20)
            home.panel.set_budget(watts)
        await asyncio.sleep(20)

    cluster.scheduler.run(restore_power())
    (server,) = cluster.routers.values()
    assert not server.router.auditor.quarantines.by_home
    assert not any(gpu.is_withheld for gpu in server.router.auditor.list_audited_gpus())


def test_routine_canaries_let_a_long_flex_request_finish_on_a_gpu_with_one_slot():
    gpu_classes = (GpuClass("small", 1.0, 1, 3000, 30, 0.1, 50, 40),)
    metros = (Metro(METRO, nodes=2, routers=2),)
    cluster = create_cluster(audits=True, gpu_classes=gpu_classes, metros=metros)
    request = replace(create_request(0, 5000, output_tokens=30 * 90), is_flex=True)
    (record,) = run_requests(cluster, [request]).history.requests
    assert get_status(record) == "completed"
    assert record.calls[0].ended_at - record.calls[0].started_at < 200


def test_log_does_not_quote_the_answer_to_a_canary(caplog):
    cluster = create_cluster(audits=True, tenants=TENANTS)
    run_traffic(cluster, [find_fastest_home(cluster)], truncate_answer)
    reasons = [record.reason for record in caplog.records if record.msg == "home quarantined"]
    assert reasons
    assert all(reason.endswith("the last began [...]") for reason in reasons)


def create_overload():
    """Each request holds a slot for 4 s, and they arrive at ten times the capacity."""
    return [create_request(index, 4000 + 100 * index, 200, 100) for index in range(1200)]


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("corrupted_count", [1, 4])
def test_overload_quarantines_a_failed_home_only_if_another_passes(corrupted_count, seed):
    cluster = create_one_slot_cluster(seed)
    node_ids, quarantined_ids = list(cluster.homes)[:corrupted_count], []

    def truncate_canary(request):
        if "fake_label" not in request:
            truncate_answer(request)

    async def corrupt_homes():
        await asyncio.sleep(5)
        for node_id in node_ids:
            corrupt_home(cluster.homes[node_id], truncate_canary)
        await asyncio.sleep(115)
        auditors = [server.router.auditor for server in cluster.routers.values()]
        quarantined_ids.extend(sorted(auditor.quarantines.by_home) for auditor in auditors)
        suspensions.extend(auditor.suspended_models.copy() for auditor in auditors)

    suspensions = []
    run_requests(cluster, create_overload(), corrupt_homes)
    assert quarantined_ids == [node_ids if corrupted_count == 1 else []] * 3
    assert any(suspensions) == (corrupted_count == 4)


@pytest.mark.parametrize("seed", range(4))
def test_every_router_withholds_a_bad_home_while_the_other_homes_have_no_free_slot(seed):
    node_id, _, withheld_ids = run_overload(is_bad_home_busy=False, seed=seed)
    assert withheld_ids == [[node_id]] * 3


@pytest.mark.parametrize("was_served", [False, True])
def test_new_entry_withholds_only_the_gpus_that_did_not_serve_before(was_served):
    cluster = create_cluster(audits=True, metros=(Metro(METRO, nodes=2, routers=1),))

    async def add_entry():
        await cluster.wait_until_ready()
        (router,) = (server.router for server in cluster.routers.values())
        for entries in ({} if was_served else {"other": Model()}, router.catalogue.entries):
            router.catalogue.set_entries(entries)
            router.auditor.apply_changes()
        gpus = router.auditor.list_audited_gpus()
        assert {gpu.is_withheld for gpu in gpus} == {not was_served}
        await asyncio.sleep(10)
        assert {gpu.is_withheld for gpu in gpus} == {False}

    cluster.scheduler.run(add_entry())


def test_gpus_with_another_routers_flex_work_are_examined_within_a_minute():
    gpu_classes = (GpuClass("small", 1.0, 4, 8000, 30, 0.0, 50, 25),)
    metros = (Metro(METRO, nodes=6, routers=6),)
    cluster = create_cluster(audits=True, gpu_classes=gpu_classes, metros=metros)
    router_id, corrupted_ids = next(iter(cluster.routers)), list(cluster.homes)[:3]

    async def corrupt_homes():
        await cluster.wait_until_ready()
        await asyncio.sleep(5)
        for index in range(400):
            await submit_background(cluster, router_id, 100 + index % 97, is_flex=True)
        for node_id in corrupted_ids:
            corrupt_home(cluster.homes[node_id], lambda r: "fake_label" in r or truncate_answer(r))
        await asyncio.sleep(60)
        return sorted(cluster.routers[router_id].router.auditor.quarantines.by_home)

    assert cluster.scheduler.run(corrupt_homes()) == corrupted_ids


def inflate_marked_prompt(request):
    if request.get("fake_label") == "anomalous":
        inflate_customers_prompt(request)


@pytest.mark.parametrize(
    "home_indexes",
    [
        (0, 1, 2),
        (1, 0, 0, 0),
        pytest.param((0, 0, 0), marks=expect_failure("K221: no other home has had such a request")),
    ],
)
def test_rare_requests_that_fail_any_homes_recount_quarantine_none(monkeypatch, home_indexes):
    """Each of those homes gets two anomalous requests, after 80 others in the fleet."""
    monkeypatch.setattr("hearthline.router.audit.evidence.is_plain_request", lambda request: True)
    metros = (Metro(METRO, nodes=4, routers=1),)
    cluster = create_cluster(audits=True, tenants=TENANTS, metros=metros)
    ((router_id, server),) = cluster.routers.items()
    for home in cluster.homes.values():
        corrupt_home(home, inflate_marked_prompt)

    async def submit_to_home(home_index, label):
        for index, node_id in enumerate(cluster.homes):
            server.router.fleet.set_withheld(node_id, "test", index != home_index)
        for tenant in TENANTS:
            record = await submit_background(cluster, router_id, 20, 100, tenant.name, label)
            check_setup(record.request_id, "every request to be accepted")
            await asyncio.sleep(7)

    async def submit_requests():
        await asyncio.sleep(5)
        for index in range(40):
            await submit_to_home(index % 4, "plain")
        for index in home_indexes:
            await submit_to_home(index, "anomalous")

    run_script(cluster, submit_requests)
    assert not server.router.auditor.quarantines.by_home


@pytest.mark.parametrize("seed", range(2))
def test_bad_home_whose_slot_is_always_taken_gets_few_further_requests(seed):
    """An examination needs 12 canaries, and a request that takes the slot holds it for 20 s."""
    cluster = create_cluster(
        audits=True,
        gpu_classes=(GpuClass("small", 1.0, 1, 3000, 10, 0.1, 50, 40),),
        metros=(Metro(METRO, nodes=3, routers=2),),
        seed=seed,
        duration_s=200,
    )
    (node_id, home), labels = next(iter(cluster.homes.items())), []

    def truncate_canary(request):
        labels.append(request.get("fake_label"))
        if "fake_label" not in request:
            truncate_answer(request)

    async def corrupt_busy_home():
        await asyncio.sleep(40)
        corrupt_home(home, truncate_canary)
        await asyncio.sleep(110)

    requests = [create_request(index, 32_000 + 150 * index, 200, 100) for index in range(780)]
    run_requests(cluster, requests, corrupt_busy_home)
    for server in cluster.routers.values():
        assert list(server.router.auditor.quarantines.by_home) == [node_id]
    third_canary_index = [index for index, label in enumerate(labels) if not label][2]
    assert not any(labels[third_canary_index:])


@expect_failure("K350: a GPU whose slots stay taken is not examined")
@pytest.mark.parametrize("is_bad_home_busy", [False, True])
def test_bad_home_is_quarantined_while_slots_stay_taken(is_bad_home_busy):
    node_id, quarantined_ids, _ = run_overload(is_bad_home_busy)
    assert quarantined_ids == [[node_id]] * 3


@expect_failure_if("is_corrupted", "K14: a home serves until its next examination")
def test_audited_fleet_completes_no_request_with_a_truncated_answer(is_corrupted):
    """The home that runs the first customer's request truncates every answer from then on."""
    cluster, corrupted_homes = create_cluster(audits=True), []

    def truncate_every_answer(home, request):
        if "fake_label" in request and not corrupted_homes:
            corrupted_homes.append(home)
        if home in corrupted_homes:
            request.pop("metadata", None)  # It has the length of a customer's answer.
            truncate_answer(request)

    async def submit_requests():
        await cluster.wait_until_ready()
        await asyncio.sleep(5)
        for home in cluster.homes.values() if is_corrupted else ():
            corrupt_home(home, functools.partial(truncate_every_answer, home))
        return [await submit_request(cluster, ROUTER_ID, 20) for _ in range(8)]

    records = cluster.scheduler.run(submit_requests())
    completed = [record for record in records if record.calls[0].result == "completed"]
    check_setup(completed, "a request to complete")
    assert set(map(count_received_tokens, completed)) == {20}


@expect_failure("K39: an engine needs the prompt as plaintext")
def test_home_cannot_read_a_prompt():
    cluster, engine_requests = create_cluster(), []
    for home in cluster.homes.values():
        corrupt_home(home, engine_requests.append)

    async def submit_prompt():
        await cluster.wait_until_ready()
        await complete_request(cluster, ROUTER_ID)

    cluster.scheduler.run(submit_prompt())
    messages = json.loads(build_body(create_request(), MODEL, "r0"))["messages"]
    assert messages not in [request["messages"] for request in engine_requests]


@pytest.mark.parametrize(
    ("version_canaries", "expected_result"),
    [
        ({"v2": (SHORT_CANARY,)}, "served"),
        ({"v1": (SHORT_CANARY,)}, "quarantined"),
        ({"v2": (WRONG_CANARY,)}, "withheld"),
    ],
)
def test_homes_with_other_answers_serve_only_with_their_versions_canaries(
    monkeypatch, version_canaries, expected_result
):
    updated_ids = [f"{METRO}-node-{index}" for index in range(3)]
    create_agent = SimulatedAgent.__init__

    def create_updated_agent(self, fabric, config, *arguments):
        if config.node_id in updated_ids:
            engines = tuple(replace(engine, model_version="v2") for engine in config.engines)
            config = replace(config, engines=engines)
        create_agent(self, fabric, config, *arguments)

    monkeypatch.setattr(SimulatedAgent, "__init__", create_updated_agent)
    cluster = create_cluster(audits=True, metros=(Metro(METRO, nodes=8, routers=1),))

    async def switch_homes():
        await cluster.wait_until_ready()
        (router,) = (server.router for server in cluster.routers.values())
        entry = replace(router.catalogue.entries[MODEL], version_canaries=version_canaries)
        router.catalogue.set_entries({MODEL: entry})
        router.auditor.apply_changes()
        for node_id in updated_ids:
            corrupt_home(cluster.homes[node_id], truncate_answer)
        await asyncio.sleep(90)
        gpus = router.auditor.list_audited_gpus()
        withheld_ids = {gpu.node.node_id for gpu in gpus if gpu.is_withheld}
        quarantined_ids = set(router.auditor.quarantines.by_home)
        assert quarantined_ids == set(updated_ids * (expected_result == "quarantined"))
        assert withheld_ids - quarantined_ids == set(updated_ids * (expected_result == "withheld"))
        assert not router.auditor.suspended_models

    cluster.scheduler.run(switch_homes())
