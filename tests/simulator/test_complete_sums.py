"""A tenant's sums are complete or are refused, and count only what it has received."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from hearthline.archive.log import Log
from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.registry.routing import Routing
from hearthline.testbed.simulator.usage import list_written_usage
from tests.support.simulation.forwarding import set_routing
from tests.support.simulator import METRO
from tests.support.sweep.fleet import ENTRY_ROUTER, METRO_ROUTERS, Fleet
from tests.support.sweep.money import BODY, add_admin_key, close_stream, read_cents, set_price

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


def run_after_a_request(run_steps):
    fleet = Fleet(lambda r: (*set_price(r), r.ingress.removed_metros.run(r.jobs)))

    async def run_all_steps():
        await add_admin_key(fleet.cluster)
        await fleet.call_until_success(ENTRY_ROUTER, "POST", "responses", BODY)
        await asyncio.sleep(5)
        assert await read_cents(fleet) == 1
        return await run_steps(fleet)

    return fleet.run(run_all_steps)


def test_costs_are_refused_while_the_archiver_lags():
    """K1540."""

    async def run_steps(fleet):
        with mock.patch.object(Log, "create_entry", side_effect=ObjectStoreUnavailableError):
            await fleet.call_until_success(ENTRY_ROUTER, "POST", "responses", BODY)
            await asyncio.sleep(20)
            assert await read_cents(fleet) == "status 503"
        await asyncio.sleep(10)
        assert await read_cents(fleet) == 2

    run_after_a_request(run_steps)


def test_costs_are_refused_without_a_lost_metro():
    """K1289."""

    async def run_steps(fleet):
        for router_id in METRO_ROUTERS:
            fleet.cluster.routers[router_id].kill()
        await set_routing(fleet.cluster, Routing(1, {"entry": 1, METRO: 0}, lost_metros=(METRO,)))
        return await read_cents(fleet)

    assert run_after_a_request(run_steps) == "status 503"


def test_costs_are_refused_by_a_router_that_stops_during_the_query():
    """K1666."""

    async def run_steps(fleet):
        for router_id in METRO_ROUTERS:
            fleet.cluster.routers[router_id].pause()
        query = asyncio.create_task(read_cents(fleet, ENTRY_ROUTER))
        await asyncio.sleep(0.2)
        entry = fleet.cluster.routers[ENTRY_ROUTER]
        entry.process.start_task(entry.router.stop())
        return await query

    assert run_after_a_request(run_steps) == "status 503"


@pytest.mark.parametrize(
    ("router_id", "expected"), [(ENTRY_ROUTER, "status 400"), (METRO_ROUTERS[0], 1)]
)
def test_costs_are_refused_without_a_removed_metro_that_had_usage(router_id, expected):
    """K1661."""

    async def run_steps(fleet):
        await asyncio.sleep(15)
        router = fleet.cluster.routers[router_id].router
        router.config = replace(router.config, metros=())
        return await read_cents(fleet, router_id)

    assert run_after_a_request(run_steps) == expected


def test_closed_stream_is_dated_when_its_record_is_written():
    """K1290."""

    async def run_steps(fleet):
        await close_stream(fleet, ENTRY_ROUTER, BODY, "key")
        while len(records := list_written_usage(fleet.cluster, METRO)) < 2:
            await asyncio.sleep(1)
        return fleet.cluster.runtime.get_wall_time() - records[1].finished_at

    assert abs(run_after_a_request(run_steps)) < 6


def test_stream_that_a_pause_of_its_router_breaks_is_free():
    """K1274."""

    async def run_steps(fleet):
        body = BODY | {"max_output_tokens": 5000, "fake_output_tokens": 5000, "stream": True}
        call = asyncio.create_task(fleet.call(METRO_ROUTERS[1], "POST", "responses", body))
        await asyncio.sleep(1)
        await fleet.cluster.pause("router", METRO_ROUTERS[1])
        await asyncio.sleep(45)
        await fleet.cluster.resume("router", METRO_ROUTERS[1])
        assert b"request_cancelled" in (await call).content
        await asyncio.sleep(40)
        return await read_cents(fleet)

    assert run_after_a_request(run_steps) == 1
