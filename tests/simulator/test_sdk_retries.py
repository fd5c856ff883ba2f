"""An SDK's retry of a turn without a key is a new call. See also `test_retry_model.py`."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from hearthline.protocol.errors import RequestError
from hearthline.router import failures
from hearthline.router.api.conversations.store import DocumentStore
from hearthline.router.forwarding.remote import RemoteHandle
from hearthline.router.lookup.reader import RequestReader
from hearthline.router.requests.state import READER_TIMEOUT_S
from hearthline.testbed.simulator.scheduler import ProcessState
from tests.support.conversation_client import TURN, Client
from tests.support.sweep.conversations import SECRET, build_items, build_turn
from tests.support.sweep.fleet import ENTRY_ROUTER, METRO_ROUTERS
from tests.support.sweep.money import check_bills

RETRY_HEADERS = {"x-stainless-retry-count": 1}

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


def start_turn(client, router_id, **options):
    body = build_turn(client.conversation_id, SECRET, max_output_tokens=100)
    return asyncio.ensure_future(client.fleet.call(router_id, "POST", "responses", body, **options))


@pytest.mark.parametrize("fields", [{}, {"stream": True}, {"background": True}], ids=str)
def test_retry_of_a_lost_call_is_not_taken_for_the_equal_call_before_it(fields):
    """K1740."""
    client = Client()

    async def run_steps():
        first = await client.create_turn(**fields)
        retry = await client.create_turn(headers=RETRY_HEADERS, **fields)
        assert retry.body["id"] != first.body["id"]

    client.run(run_steps)


def test_retry_of_a_lost_addition_is_not_taken_for_the_equal_one_before_it():
    client = Client()

    async def run_steps():
        arguments = ENTRY_ROUTER, "POST", f"{client.path}/items", build_items(SECRET)
        await client.fleet.call(*arguments)
        await client.fleet.call(*arguments, headers=RETRY_HEADERS)
        assert await client.list_texts() == [SECRET, SECRET]

    client.run(run_steps)


def test_retry_of_a_refused_call_is_not_taken_for_an_equal_concurrent_turn():
    """K1821."""
    client = Client()

    async def run_steps():
        first = start_turn(client, ENTRY_ROUTER)
        await asyncio.sleep(0.5)
        retry = await start_turn(client, ENTRY_ROUTER, headers=RETRY_HEADERS)
        assert retry.body["id"] != (await first).body["id"]
        assert await client.list_texts() == 2 * TURN

    client.run(run_steps)


async def interrupt_turns(client, router_id, count=1):
    calls = [start_turn(client, router_id) for _ in range(count)]
    await asyncio.sleep(1)
    client.fleet.restart_router(router_id)
    assert [each.status for each in await asyncio.gather(*calls)] == [0] * count


@pytest.mark.parametrize("router_id", [METRO_ROUTERS[0], ENTRY_ROUTER])
@pytest.mark.parametrize("delay_s", [0.5, 8, 20, 60])
def test_turns_of_a_dead_router_are_appended_and_billed_only_for_their_retries(router_id, delay_s):
    """K1233. After 8 s the first tries have generated their answers."""
    client = Client()

    async def run_steps():
        await interrupt_turns(client, router_id, 2)
        await asyncio.sleep(delay_s + 2 * (router_id == ENTRY_ROUTER))
        router_ids = ENTRY_ROUTER, METRO_ROUTERS[1]
        retries = [start_turn(client, each, headers=RETRY_HEADERS) for each in router_ids]
        response_ids = {each.body["id"] for each in await asyncio.gather(*retries)}
        assert len(response_ids) == 2
        for _ in range(10):  # A read of the conversation must not pass for the turns' client.
            assert await client.list_texts() == 2 * TURN
            await asyncio.sleep(5)
        await check_bills(client.fleet, dict.fromkeys(response_ids, 64))

    client.run(run_steps)


def test_turn_does_not_complete_for_a_silent_entry():
    """K2512. The turn ends before the entry's link times out."""
    client = Client()

    async def run_steps():
        start_turn(client, ENTRY_ROUTER)
        await asyncio.sleep(1)
        client.cluster.routers[ENTRY_ROUTER].pause()
        await asyncio.sleep(10)
        client.fleet.restart_router(ENTRY_ROUTER)
        await asyncio.sleep(3)
        assert (await start_turn(client, ENTRY_ROUTER, headers=RETRY_HEADERS)).status == 200
        await asyncio.sleep(40)
        assert await client.list_texts() == TURN

    client.run(run_steps)


def test_retry_adds_one_turn_after_another_call_has_added_an_item():
    """K2364."""
    client = Client()

    async def run_steps():
        await interrupt_turns(client, METRO_ROUTERS[0])
        await asyncio.sleep(6)
        await client.fleet.call(ENTRY_ROUTER, "POST", f"{client.path}/items", build_items("a"))
        await start_turn(client, ENTRY_ROUTER, headers=RETRY_HEADERS)
        await asyncio.sleep(40)
        assert await client.list_texts() == ["a", *TURN]

    client.run(run_steps)


@pytest.mark.parametrize("has_client", [False, True])
def test_moved_turn_completes_only_for_a_client(has_client):
    """The first attempt loses its power while the metro's routers are down."""
    client = Client()

    async def run_steps():
        turn = start_turn(client, ENTRY_ROUTER)
        await asyncio.sleep(1)
        for router_id in METRO_ROUTERS:
            client.cluster.routers[router_id].kill()
        for home in client.cluster.homes.values():
            home.panel.set_budget(0)
        response_id = (await turn).body["error"]["request_id"]
        await asyncio.sleep(5)
        for home in client.cluster.homes.values():
            home.panel.set_budget(10_000)
        for router_id in METRO_ROUTERS:
            client.fleet.restart_router(router_id)
        await asyncio.sleep(20 if has_client else 60)
        path = f"responses/{response_id}?wait=30"
        response = await client.fleet.call_until_success(ENTRY_ROUTER, "GET", path)
        assert (response["status"] != "cancelled") == has_client
        assert await client.list_texts() == (TURN if has_client else [])

    client.run(run_steps)


def test_turn_completes_for_a_client_that_waits_while_its_owner_dies():
    client = Client()

    async def run_steps():
        turn = start_turn(client, ENTRY_ROUTER)
        await asyncio.sleep(1)
        routers = (client.cluster.routers[each] for each in METRO_ROUTERS)
        next(each for each in routers if each.router.requests.by_id).kill()
        assert (await turn).status == 200
        assert await client.list_texts() == TURN

    client.run(run_steps)


@pytest.mark.parametrize("has_store", [False, True])
def test_retry_does_not_get_a_turn_whose_id_an_error_has_disclosed(monkeypatch, has_store):
    """K2360. Either the append fails, or the wait for the outcome."""
    client = Client()
    service = client.cluster.object_service

    async def run_steps():
        if has_store:
            error = RequestError(failures.OWNER_UNREACHABLE)
            monkeypatch.setattr(RemoteHandle, "wait_for_outcome", AsyncMock(side_effect=error))
        turn = start_turn(client, ENTRY_ROUTER)
        await asyncio.sleep(1)
        service.state = ProcessState.RUNNING if has_store else ProcessState.DEAD
        first_id = (await turn).body["error"]["request_id"]
        monkeypatch.undo()
        service.state = ProcessState.RUNNING
        assert (await start_turn(client, ENTRY_ROUTER, headers=RETRY_HEADERS)).body[
            "id"
        ] != first_id

    client.run(run_steps)


@pytest.mark.parametrize("is_fetched", [True, False])
def test_retry_does_not_get_a_turn_that_was_disclosed_in_an_outage(monkeypatch, is_fetched):
    """K2395."""
    client = Client()

    async def run_steps():
        error = RequestError(failures.METRO_UNAVAILABLE)
        monkeypatch.setattr(RemoteHandle, "wait_for_outcome", AsyncMock(side_effect=error))
        first_id = (await start_turn(client, ENTRY_ROUTER)).body["error"]["request_id"]
        monkeypatch.undo()
        if is_fetched:
            assert await client.call("GET", f"responses/{first_id}?wait=30") == 200
        retry = await start_turn(client, ENTRY_ROUTER, headers=RETRY_HEADERS)
        assert retry.body["id"] != first_id

    client.run(run_steps)


@pytest.mark.parametrize("router_id", [METRO_ROUTERS[0], ENTRY_ROUTER])
@pytest.mark.parametrize("pause_s", [3, 10, 60])
def test_call_at_a_paused_router_gets_its_turn_or_a_retryable_error(router_id, pause_s):
    client = Client()

    async def run_steps():
        turn = start_turn(client, router_id)
        await asyncio.sleep(1)
        client.cluster.routers[router_id].pause()
        await asyncio.sleep(pause_s)
        client.cluster.routers[router_id].resume()
        reply, is_completed = await turn, pause_s < READER_TIMEOUT_S
        assert reply.status == 200 if is_completed else reply.is_retryable
        assert await client.list_texts() == (TURN if is_completed else [])

    client.run(run_steps)


@pytest.mark.parametrize("field", ["stream", "background", "store"])
def test_turn_whose_release_had_no_reply_is_not_retried(monkeypatch, field):
    """K1104."""
    retry_query, client = RequestReader._retry_query, Client()

    async def lose_reply(reader, query):
        monkeypatch.undo()
        await retry_query(reader, query)
        await asyncio.sleep(60)

    async def run_steps():
        monkeypatch.setattr(RequestReader, "_retry_query", lose_reply)
        reply = await client.create_turn(**{field: True})
        assert (reply.body["error"]["code"], reply.is_retryable) == ("turn_unconfirmed", False)
        await asyncio.sleep(5)
        assert await client.list_texts() == TURN

    client.run(run_steps)


def test_items_are_listed_after_a_crash_while_the_store_refuses_writes(monkeypatch):
    """K2396."""
    client = Client()

    async def run_steps():
        call = start_turn(client, METRO_ROUTERS[0])
        await asyncio.sleep(1)
        client.cluster.routers[METRO_ROUTERS[0]].kill()
        await call
        await asyncio.sleep(30)
        refuse_write = AsyncMock(side_effect=RequestError(failures.ARCHIVE_UNAVAILABLE))
        monkeypatch.setattr(DocumentStore, "update_document", refuse_write)
        reply = await client.fleet.call(ENTRY_ROUTER, "GET", f"{client.path}/items")
        assert reply.status == 200

    client.run(run_steps)
