"""An SDK's retry of a turn without a key gets only a turn that no other call returns."""

import asyncio
import random
from unittest.mock import AsyncMock

import pytest

from hearthline.protocol.errors import RequestError
from hearthline.router import failures
from hearthline.router.api.conversations.store import DocumentStore
from hearthline.router.api.responses.endpoints import ResponsesEndpoints
from hearthline.router.forwarding.remote import RemoteHandle
from hearthline.router.lookup.reader import RequestReader
from hearthline.testbed.simulator.scheduler import ProcessState
from tests.support.conversation_client import TURN, Client
from tests.support.expected_failures import expect_failure
from tests.support.sweep.conversations import SECRET, build_items, build_turn
from tests.support.sweep.fleet import ENTRY_ROUTER, METRO_ROUTERS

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
    """K1821. The wait for that turn must not use up the retry's deadline."""
    client = Client()

    async def run_steps():
        first = start_turn(client, ENTRY_ROUTER)
        await asyncio.sleep(0.5)
        retry = await start_turn(client, ENTRY_ROUTER, headers=RETRY_HEADERS)
        assert retry.body["id"] != (await first).body["id"]
        assert await client.list_texts() == 2 * TURN

    client.run(run_steps)


@pytest.mark.parametrize("delay_s", [0.5, 8])
def test_retries_share_the_turns_of_a_dead_router(delay_s):
    """After 8 s they have ended."""
    client = Client()

    async def run_steps():
        calls = [start_turn(client, METRO_ROUTERS[0]) for _ in range(2)]
        await asyncio.sleep(1)
        client.cluster.routers[METRO_ROUTERS[0]].kill()
        assert [each.status for each in await asyncio.gather(*calls)] == [0, 0]
        await asyncio.sleep(delay_s)
        router_ids = ENTRY_ROUTER, METRO_ROUTERS[1]
        retries = [start_turn(client, each, headers=RETRY_HEADERS) for each in router_ids]
        assert len({each.body["id"] for each in await asyncio.gather(*retries)}) == 2
        assert await client.list_texts() == 2 * TURN

    client.run(run_steps)


@pytest.mark.parametrize("between", ["turn", "addition", "read", "pause"])
def test_turn_whose_client_gave_up_is_not_given_to_a_later_call(between):
    client = Client()

    async def run_steps():
        start_turn(client, METRO_ROUTERS[0])
        await asyncio.sleep(1)
        client.cluster.routers[METRO_ROUTERS[0]].kill()
        await asyncio.sleep(15 if between == "pause" else 6)
        if between == "turn":
            await client.create_turn("other")
        elif between == "read":
            assert await client.list_texts() == TURN
        elif between == "addition":
            await client.fleet.call(ENTRY_ROUTER, "POST", f"{client.path}/items", build_items("a"))
        await start_turn(client, ENTRY_ROUTER, headers=RETRY_HEADERS)
        assert (await client.list_texts()).count(SECRET) == 2

    client.run(run_steps)


@expect_failure("K2364: the other item may as well be from the client that gave up")
def test_retry_gets_its_turn_after_another_call_has_added_an_item():
    client = Client()

    async def run_steps():
        start_turn(client, METRO_ROUTERS[0])
        await asyncio.sleep(1)
        client.cluster.routers[METRO_ROUTERS[0]].kill()
        await asyncio.sleep(6)
        await client.fleet.call(ENTRY_ROUTER, "POST", f"{client.path}/items", build_items("a"))
        await start_turn(client, ENTRY_ROUTER, headers=RETRY_HEADERS)
        assert (await client.list_texts()).count(SECRET) == 1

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


@pytest.mark.parametrize(
    "is_fetched",
    [True, pytest.param(False, marks=expect_failure("K2395: the error's call could not write"))],
)
def test_retry_does_not_get_a_turn_that_was_disclosed_in_an_outage(monkeypatch, is_fetched):
    client = Client()

    async def run_steps():
        error = RequestError(failures.METRO_UNAVAILABLE)
        monkeypatch.setattr(RemoteHandle, "wait_for_outcome", AsyncMock(side_effect=error))
        monkeypatch.setattr(ResponsesEndpoints, "_close_call", AsyncMock())
        first_id = (await start_turn(client, ENTRY_ROUTER)).body["error"]["request_id"]
        monkeypatch.undo()
        if is_fetched:
            assert await client.call("GET", f"responses/{first_id}?wait=30") == 200
        retry = await start_turn(client, ENTRY_ROUTER, headers=RETRY_HEADERS)
        assert retry.body["id"] != first_id

    client.run(run_steps)


def test_call_whose_turn_a_retry_has_claimed_gets_a_retryable_error():
    client = Client()

    async def run_steps():
        first = start_turn(client, METRO_ROUTERS[0])
        await asyncio.sleep(1)
        client.cluster.routers[METRO_ROUTERS[0]].pause()
        assert (await start_turn(client, METRO_ROUTERS[1], headers=RETRY_HEADERS)).status == 200
        client.cluster.routers[METRO_ROUTERS[0]].resume()
        assert (await first).is_retryable
        assert await client.list_texts() == TURN

    client.run(run_steps)


@pytest.mark.parametrize("field", ["stream", "background"])
def test_retry_gets_the_turn_whose_release_had_no_reply(monkeypatch, field):
    """K1104."""
    retry_query, client = RequestReader._retry_query, Client()

    async def lose_reply(reader, query):
        monkeypatch.undo()
        await retry_query(reader, query)
        await asyncio.sleep(60)

    async def run_steps():
        monkeypatch.setattr(RequestReader, "_retry_query", lose_reply)
        assert (await client.create_turn(**{field: True})).is_retryable
        assert (await client.create_turn(headers=RETRY_HEADERS, **{field: True})).status == 200
        await asyncio.sleep(5)
        assert await client.list_texts() == TURN

    client.run(run_steps)


@pytest.mark.parametrize("seed", range(6))
def test_no_two_calls_get_one_turn(seed):
    rng, client = random.Random(seed), Client()

    async def create_turn():
        await asyncio.sleep(rng.uniform(0, 6))
        headers = {"x-stainless-retry-count": rng.randrange(3)}
        return await start_turn(client, rng.choice([ENTRY_ROUTER, *METRO_ROUTERS]), headers=headers)

    async def run_steps():
        calls = asyncio.gather(*(create_turn() for _ in range(8)))
        await asyncio.sleep(rng.uniform(1, 5))
        router = client.cluster.routers[rng.choice(METRO_ROUTERS)]
        router.pause()
        await asyncio.sleep(rng.uniform(0, 12))
        router.resume()
        response_ids = [each.body["id"] for each in await calls if each.status == 200]
        assert len(response_ids) == len(set(response_ids)) > 1

    client.run(run_steps)


@expect_failure("K2396: the list must first write that the turn has been seen")
def test_items_are_listed_after_a_crash_while_the_store_refuses_writes(monkeypatch):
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
