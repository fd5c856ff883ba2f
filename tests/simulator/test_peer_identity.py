"""A router checks whom it has reached, and which homes have reached it."""

import asyncio

from msgspec.structs import replace

from hearthline.protocol.request_ids import parse_metro
from hearthline.router.metros.calls import RouterReport
from hearthline.router.metros.load import RouterLoad
from hearthline.router.metros.metros import RemoteRouter
from hearthline.testbed.scenario import Metro
from tests.support.journal_simulation import fetch_result, run_script
from tests.support.simulation.forwarding import (
    ENTRY_ROUTER,
    create_fleet,
    create_requests,
    set_weights,
    submit_once,
)
from tests.support.simulator import create_cluster, submit_request
from tests.support.sweep.fleet import Fleet


def change_metro(cluster, router_id, name, **fields):
    router = cluster.routers[router_id].router
    metros = (replace(m, **fields) if m.name == name else m for m in router.config.metros)
    router.apply_config(replace(router.config, metros=tuple(metros)))


def get_address(cluster, router_id):
    return cluster.routers[router_id].router.config.link_address


def test_address_that_has_moved_to_another_metro_answers_nothing_for_its_former_one():
    """K1202."""
    fleet = Fleet(metros=(Metro("entry", 0), Metro("east", 4, routers=2), Metro("west", 2)))
    cluster = fleet.cluster

    async def run_steps():
        await set_weights(cluster, east=1.0, west=0.0)
        addresses = get_address(cluster, "west-router-0"), get_address(cluster, "east-router-0")
        change_metro(cluster, ENTRY_ROUTER, "east", link_addresses=addresses)
        await asyncio.sleep(3)
        for request in create_requests(12, output_tokens=2):
            request_id = (await submit_once(cluster, request)).request_id
            assert parse_metro(request_id) == "east"
            reply = await fleet.call(ENTRY_ROUTER, "GET", f"chat/completions/{request_id}")
            assert reply.status != 404

    fleet.run(run_steps)


def test_clock_offset_follows_a_suspension_of_the_remote_machine():
    """K1203."""
    router = RemoteRouter("east", "east:1")
    for called_at, sent_at, now in (0, 100.03, 0.06), (1, 101.03, 1.36), (12, 102.03, 12.06):
        router.record_report(RouterReport(7, sent_at, RouterLoad()), called_at, now)
        if called_at == 1:  # A slow reply does not lower it.
            assert 99.96 < router.clock_offset_s < 99.98
    assert 89.96 < router.clock_offset_s < 89.98


def test_forwarded_request_is_served_although_the_callers_offset_is_too_high():
    """K1203."""
    cluster = create_fleet()

    async def run_steps():
        await asyncio.sleep(3)
        for routers in cluster.routers[ENTRY_ROUTER].router.ingress.metros._routers.values():
            for each in routers.values():
                each.clock_offset_s += 10
        for request in create_requests(5, output_tokens=2):
            assert (await submit_once(cluster, request)).calls[0].result == "completed"

    run_script(cluster, run_steps)


def test_former_neighbours_home_finishes_its_work_and_is_then_refused():
    """K1373 and K1374. Its own metro's routers still tell it to link."""
    cluster = create_cluster(metros=(Metro("east", nodes=1), Metro("west", nodes=1)))
    nodes = cluster.routers["east-router-0"].router.fleet.nodes

    async def run_steps():
        await cluster.set_budget("east-node-0", 0)
        await asyncio.sleep(5)
        stream = asyncio.create_task(submit_request(cluster, "east-router-0", 300))
        await asyncio.sleep(1.5)
        assert nodes["west-node-0"].receivers
        change_metro(cluster, "east-router-0", "west", is_neighbour=False)
        assert (await submit_request(cluster, "east-router-0")).calls[0].http_status == 429
        record = await stream
        assert record.calls[0].result == "completed"
        assert await fetch_result(cluster, "east-router-0", record.request_id) == "completed"
        for _ in range(10):
            await asyncio.sleep(2)
            assert "west-node-0" not in nodes

    run_script(cluster, run_steps)


def test_routers_of_an_entry_are_learned():
    """K1216."""
    cluster = create_cluster(metros=(Metro("entry", nodes=0, routers=2), Metro("east", nodes=1)))

    async def run_steps():
        addresses = (get_address(cluster, ENTRY_ROUTER),)
        change_metro(cluster, "east-router-0", "entry", link_addresses=addresses)
        await asyncio.sleep(70)
        metros = cluster.routers["east-router-0"].router.ingress.metros
        assert len(metros.list_addresses("entry")) == 2

    run_script(cluster, run_steps)


def test_forwarded_stream_outlasts_quick_restarts_of_its_metros_routers():
    """K1217."""
    cluster = create_fleet()

    async def run_steps():
        await set_weights(cluster, east=1.0, west=0.0)
        requests = create_requests(2, output_tokens=2500)
        streams = asyncio.gather(*(submit_once(cluster, each) for each in requests))
        for index in range(6):
            await asyncio.sleep(2)
            (simulated := cluster.routers[f"east-router-{index % 2}"]).kill()
            await asyncio.sleep(0.5)
            simulated.start()
        assert [each.calls[0].result for each in await streams] == ["completed"] * 2

    run_script(cluster, run_steps)
