"""Audits over minutes of simulated traffic."""

import asyncio
import json

import pytest
from msgspec.structs import replace

from hearthline.testbed.scenario import Event, Tenant
from tests.support.simulator import create_cluster, create_request, run_requests

TENANTS = (Tenant("tenant"), Tenant("other"))


def truncate_answer(request):
    request["fake_output_tokens"] = 1


def inflate_customers_prompt(request):
    if "fake_label" in request:
        request["messages"][0]["content"] *= 9


def corrupt_home(home, edit_request):
    for engine in home.engines:

        def start_run(body, connection, start_run=engine.start_run):
            edit_request(request := json.loads(body))
            start_run(json.dumps(request).encode(), connection)

        engine.start_run = start_run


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


def find_fastest_home(cluster):
    return max(
        cluster.homes, key=lambda key: cluster.homes[key].engines[0].config.prefill_tokens_per_s
    )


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
