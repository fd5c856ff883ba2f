"""A metro whose servers are in three sites, behind an entry."""

import asyncio
from collections import Counter

import pytest
from msgspec.structs import replace

from hearthline.protocol.peer_messages import ItemReceipt
from hearthline.testbed.outcomes import find_first_response
from hearthline.testbed.scenario import Event, Links, Metro
from tests.support.simulation.forwarding import create_requests
from tests.support.simulator import create_cluster, run_requests


def create_fleet(*events, site_rtt_ms=30):
    metros = (
        Metro("entry", nodes=0, journal_replicas=1),
        Metro("east", nodes=12, routers=3, sites=3, site_rtt_ms=site_rtt_ms),
    )
    links = Links(rtt_ms=(10, 30), inter_metro_rtt_ms=30)
    return create_cluster(metros=metros, forwarding=True, links=links, events=events)


def create_stock_requests(count):
    """Twenty arrive each second, and every other one has a key."""
    return [
        replace(
            each, is_stock_sdk=True, max_retries=2, idempotency_key=each.label if i % 2 else None
        )
        for i, each in enumerate(create_requests(count, interval_ms=50))
    ]


def measure_first_router_share(cluster, requests, script=None):
    counts = Counter()

    async def count_submissions():
        for router_id in cluster.plan.metros["east"].router_ids:
            submitter = cluster.routers[router_id].router.local_submitter

            def submit(*arguments, router_id=router_id, submit=submitter.submit):
                counts[router_id] += 1
                return submit(*arguments)

            submitter.submit = submit
        if script:
            await script()

    run_requests(cluster, requests, count_submissions)
    return counts["east-router-0"] / counts.total()


@pytest.mark.parametrize(("site_rtt_ms", "lowest", "highest"), [(0, 0.23, 0.43), (30, 0.5, 0.8)])
def test_entry_prefers_the_router_near_the_homes(site_rtt_ms, lowest, highest):
    cluster = create_fleet(site_rtt_ms=site_rtt_ms)
    assert lowest < measure_first_router_share(cluster, create_stock_requests(200)) < highest


def test_long_prompts_avoid_distant_routers():
    requests = [
        replace(each, row=replace(each.row, arrival_ms=2000 + 300 * i, prompt_tokens=4000))
        for i, each in enumerate(create_requests(60, output_tokens=1))
    ]
    assert measure_first_router_share(create_fleet(), requests) > 0.8


def test_router_on_a_slow_machine_gets_little_traffic():
    """K1960."""
    cluster = create_fleet(site_rtt_ms=0)

    async def withhold_core():
        for _ in range(120):
            cluster.routers["east-router-0"].pause()
            await asyncio.sleep(0.09)
            cluster.routers["east-router-0"].resume()
            await asyncio.sleep(0.035)

    requests = create_stock_requests(300)[100:]
    assert measure_first_router_share(cluster, requests, withhold_core) < 0.1


@pytest.mark.parametrize("action", ["kill", "partition"])
@pytest.mark.parametrize("site", [0, 1])
def test_lost_site_gives_a_stock_sdk_no_error(action, site):
    cluster = create_fleet(Event(3, action, "east", "site", site=site, for_s=12))
    run = run_requests(cluster, create_stock_requests(160))
    assert run.violations == []
    responses = [find_first_response(record) for record in run.history.requests]
    assert {response and response.result for response in responses} == {"completed"}
    # The entry stops using a quiet router long before it declares that one silent.
    assert sum(record.calls[0].http_status != 200 for record in run.history.requests) <= 8


def test_request_whose_owner_dies_before_the_confirmation_is_confirmed_by_its_adopter():
    """K1962."""
    cluster, killed_ids = create_fleet(), []

    def kill_owner(link, message):
        if isinstance(message, ItemReceipt) and not killed_ids:
            routers = cluster.routers.items()
            killed_ids.extend(name for name, each in routers if each.router.requests.by_id)
            cluster.routers[killed_ids[0]].kill()

    cluster.fabric.observers.append(kill_owner)
    run = run_requests(cluster, create_requests(1))
    assert len(killed_ids) == 1
    assert run.violations == []
    call = run.history.requests[0].calls[0]
    assert call.result == "completed"
    assert call.first_token_at - call.started_at < 0.8
