"""A renamed metro keeps what it has stored under its earlier names."""

import asyncio
import itertools

import pytest
from msgspec.structs import replace

from hearthline.protocol.link import Identity, Role
from hearthline.registry.routing import Routing
from hearthline.router.config import MetroConfig
from hearthline.testbed.fake_engine.config import MODEL
from hearthline.testbed.scenario import Metro, Tenant
from hearthline.testbed.simulator.router import create_credentials
from tests.support.conversation_client import TURN, Client
from tests.support.expected_failures import expect_failure
from tests.support.journal_simulation import restore_database
from tests.support.simulation.forwarding import set_routing
from tests.support.simulator import METRO
from tests.support.sweep.batches import upload_file
from tests.support.sweep.conversations import SECRET
from tests.support.sweep.fleet import ENTRY_ROUTER, METRO_ROUTERS, Fleet


async def rename_metro(fleet, name):
    for router_id in METRO_ROUTERS:
        fleet.cluster.routers[router_id].kill()
    for router_id in METRO_ROUTERS:
        router = fleet.cluster.routers[router_id]
        router._config = replace(router._config, metro=name)
        router._identity = Identity(Role.ROUTER, router_id, name)
        router.credentials = create_credentials(router._identity)
        router.start()
        fleet._start_server(router_id)
    await asyncio.sleep(20)


async def rename_metro_everywhere(fleet, name):
    await rename_metro(fleet, name)
    addresses = [fleet.cluster.routers[each]._config.link_address for each in METRO_ROUTERS]
    entry = fleet.cluster.routers[ENTRY_ROUTER]
    entry._config = replace(entry._config, metros=(MetroConfig(name, tuple(addresses)),))
    fleet.restart_router(ENTRY_ROUTER)
    await asyncio.sleep(10)


async def store_text(fleet):
    """Return the paths of a response and a conversation that hold the word `private`."""
    bodies = {
        "responses": {"model": MODEL, "input": "private", "max_output_tokens": 16},
        "conversations": {"items": [{"role": "user", "content": "private"}]},
    }
    replies = {
        path: await fleet.call_until_success(METRO_ROUTERS[0], "POST", path, b)
        for path, b in bodies.items()
    }
    await asyncio.sleep(5)
    return [f"{path}/{reply['id']}" for path, reply in replies.items()]


@pytest.mark.parametrize("is_journal_lost", [False, True])
def test_earlier_ids_can_be_read_and_erased(is_journal_lost):
    """K1387, K1392."""
    fleet = Fleet(metros=(Metro(METRO, nodes=1, routers=2),), tenants=(Tenant("tenant"),))

    async def run_steps():
        paths = await store_text(fleet)
        await rename_metro(fleet, "aurora")
        if is_journal_lost:
            restore_database(fleet.cluster.journals[METRO].database, {})
        await rename_metro(fleet, "aurora" if is_journal_lost else "boulder")
        for method in ("GET", "DELETE"):
            for path in paths:
                assert (await fleet.call(METRO_ROUTERS[1], method, path)).status == 200
        await fleet.wait_for_erasure("private")

    fleet.run(run_steps)


@expect_failure("K1808: a home's certificate and configuration name its metro")
def test_homes_serve_their_renamed_metro():
    fleet = Fleet(metros=(Metro(METRO, nodes=1, routers=2),), tenants=(Tenant("tenant"),))

    async def run_steps():
        await rename_metro(fleet, "aurora")
        await store_text(fleet)

    fleet.run(run_steps)


def test_another_metro_forwards_an_earlier_id():
    """K1608."""
    fleet = Fleet()

    async def run_steps():
        paths = await store_text(fleet)
        paths.append(f"files/{(await upload_file(fleet.call_until_success, b'private'))['id']}")
        await rename_metro_everywhere(fleet, "aurora")
        for router_id in METRO_ROUTERS:
            fleet.cluster.routers[router_id].pause()
        assert (await fleet.call(ENTRY_ROUTER, "GET", paths[0])).status == 503
        for router_id in METRO_ROUTERS:
            fleet.cluster.routers[router_id].resume()
        for method, path in itertools.product(("GET", "DELETE"), paths):
            await fleet.call_until_success(ENTRY_ROUTER, method, path)
        await fleet.wait_for_erasure("private")

    fleet.run(run_steps)


def test_delete_erases_the_turns_of_an_earlier_name_that_is_declared_lost():
    """K2441."""
    client = Client()
    fleet = client.fleet

    async def run_steps():
        await client.create_turn()
        await rename_metro_everywhere(fleet, "aurora")
        weights = {"entry": 1, "aurora": 1, METRO: 0}
        await set_routing(fleet.cluster, Routing(1, weights, lost_metros=(METRO,)))
        for router_id in METRO_ROUTERS:
            fleet.cluster.routers[router_id].pause()
        assert await client.call("DELETE", client.path) == 503
        for router_id in METRO_ROUTERS:
            fleet.cluster.routers[router_id].resume()
        await fleet.wait_for_erasure(SECRET)

    client.run(run_steps)


def test_turn_of_an_earlier_name_that_is_declared_lost_is_appended():
    """K2444. The conversation's metro is cut off until the renaming."""
    client = Client()

    async def run_steps():
        await client.create_turn(background=True, max_output_tokens=60)
        client.cut_off_entry()
        await asyncio.sleep(10)
        await rename_metro_everywhere(client.fleet, "aurora")
        client.cut_off_entry(False)
        await asyncio.sleep(10)
        weights = {"entry": 1, "aurora": 1, METRO: 0}
        await set_routing(client.cluster, Routing(1, weights, lost_metros=(METRO,)))
        assert await client.list_texts() == TURN
        await asyncio.sleep(20)
        assert not client.list_owed_keys()

    client.run(run_steps)


@pytest.mark.parametrize(
    "lost_metros",
    [(METRO,), pytest.param((), marks=expect_failure("K2384: the earlier name remains a voter"))],
)
def test_repeat_of_an_earlier_key_returns_its_answer(lost_metros):
    fleet = Fleet()
    call = ENTRY_ROUTER, "POST", "responses", {"model": MODEL, "input": "a", "max_output_tokens": 4}

    async def list_ids():
        return [(await fleet.call_until_success(*call, key=f"key{e}"))["id"] for e in range(6)]

    async def run_steps():
        await asyncio.sleep(10)
        expected_ids = await list_ids()
        await asyncio.sleep(10)
        await rename_metro_everywhere(fleet, "aurora")
        weights = {"entry": 1, "aurora": 1, METRO: 0}
        await set_routing(fleet.cluster, Routing(1, weights, lost_metros=lost_metros))
        await asyncio.sleep(10)
        assert await list_ids() == expected_ids

    fleet.run(run_steps)
