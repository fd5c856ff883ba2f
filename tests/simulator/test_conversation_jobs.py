"""Turns and deletes that end without their clients, over HTTP on simulated routers."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from hearthline.archive.conversation_objects import TOMBSTONE
from hearthline.archive.encoding import decode_object, encode_object
from hearthline.objects.interface import StoredObject
from hearthline.protocol.errors import RequestError
from hearthline.registry.changes import DeleteTenant
from hearthline.registry.key_proofs import NO_KEY
from hearthline.registry.state import CURRENT
from hearthline.router.api.conversations import document, turn_linker
from hearthline.router.api.conversations.new_turn import NewTurn
from hearthline.router.lookup.resolver import Resolver
from hearthline.router.lookup.turns import TurnLookup
from hearthline.router.requests.interfaces import TurnCall, TurnStep
from hearthline.storage_errors import OutageError
from hearthline.testbed.fake_engine.config import MODEL
from hearthline.testbed.scenario import Journal
from hearthline.testbed.simulator.usage import list_written_usage
from tests.support.conversation_client import TURN, Client
from tests.support.expected_failures import check_setup, expect_failure
from tests.support.journal_simulation import call_router
from tests.support.registry import apply_directly
from tests.support.simulator import METRO
from tests.support.sweep.conversations import SECRET, build_items, build_turn
from tests.support.sweep.fleet import ENTRY_ROUTER, METRO_ROUTERS, Fleet

SHORT_RETENTION = Journal(retention_s=10, stored_retention_s=10)
EXPIRY_S = 60

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


@pytest.mark.parametrize("is_partitioned", [False, True])
def test_unread_turn_is_appended_and_billed_and_outlasts_its_response(is_partitioned):
    client = Client(journal=SHORT_RETENTION)

    async def run_steps():
        reply = await client.create_turn(key="key", background=True, max_output_tokens=60)
        client.cut_off_entry(is_partitioned)
        await asyncio.sleep(EXPIRY_S)
        assert await client.call("GET", f"responses/{reply.body['id']}", METRO_ROUTERS[0]) == 410
        client.cut_off_entry(False)
        await asyncio.sleep(15)
        assert client.list_owed_keys() == []
        assert await client.list_texts() == TURN

    client.run(run_steps)
    assert [each.completion_tokens for each in list_written_usage(client.cluster, METRO)] == [60]


def test_turn_is_billed_whole_although_its_stream_was_closed():
    client = Client()

    async def run_steps():
        turn = client.create_turn(key="key", stream=True, max_output_tokens=60)
        turn = asyncio.ensure_future(turn)
        await asyncio.sleep(1)
        turn.cancel()
        await asyncio.sleep(EXPIRY_S)

    client.run(run_steps)
    assert sum(each.completion_tokens for each in list_written_usage(client.cluster, METRO)) == 60


def test_delete_of_an_expired_response_removes_its_items():
    client = Client(journal=SHORT_RETENTION)

    async def run_steps():
        path = f"responses/{(await client.create_turn()).body['id']}"
        await asyncio.sleep(EXPIRY_S)
        assert await client.call("GET", path) == 410
        assert [await client.call("DELETE", path) for _ in range(2)] == [200, 410]
        assert await client.list_texts() == []
        await client.fleet.wait_for_erasure(SECRET)

    client.run(run_steps)


def test_router_that_lacks_a_metro_takes_no_turn_for_absent():
    client = Client()

    async def run_steps():
        path = f"responses/{(await client.create_turn(background=True)).body['id']}"
        router = client.cluster.routers[ENTRY_ROUTER].router
        config = router.config
        router.apply_config(replace(config, metros=()))
        assert await client.call("GET", f"{client.path}/items") == 503
        router.apply_config(config)
        await asyncio.sleep(5)
        assert await client.list_texts() == TURN
        router.apply_config(replace(config, metros=()))
        assert await client.call("DELETE", client.path) == 503
        router.apply_config(config)
        await client.fleet.wait_for_erasure(SECRET)
        assert await client.call("GET", path) == 410

    client.run(run_steps)


@expect_failure("K1743: only the forwarding table tells a removed metro from a new one")
def test_conversation_outlasts_the_removal_of_a_metro_without_forwarding():
    client = Client()

    async def run_steps():
        await client.create_turn()
        router = client.cluster.routers[ENTRY_ROUTER].router
        router.apply_config(replace(router.config, metros=()))
        router.registry.current.routings[CURRENT] = None
        assert await client.call("DELETE", client.path) == 200

    client.run(run_steps)


@pytest.mark.parametrize("is_deleted", [False, True])
def test_metro_that_returns_after_it_was_declared_lost_gets_what_is_owed(is_deleted):
    client = Client()

    async def run_steps():
        await client.create_turn(background=True)
        for router_id in METRO_ROUTERS:
            client.cluster.routers[router_id].pause()
        client.set_lost_metros(METRO)
        assert await client.list_texts() == []
        if is_deleted:
            assert await client.call("DELETE", client.path) == 200
        await asyncio.sleep(4)
        for router_id in METRO_ROUTERS:
            client.cluster.routers[router_id].resume()
        client.set_lost_metros()
        await asyncio.sleep(30)
        if is_deleted:
            await client.fleet.wait_for_erasure(SECRET)
        else:
            assert await client.list_texts() == TURN
        assert client.list_owed_keys() == []

    client.run(run_steps)


def test_running_turns_reserve_their_space_and_refused_keyed_ones_do_not_run(monkeypatch):
    monkeypatch.setattr(document, "MAX_ITEM_BYTES", 5000)
    client = Client()

    async def run_steps():
        turns = (client.create_turn(2000 * each, key=each, max_output_tokens=90) for each in "abc")
        assert sorted(each.status for each in await asyncio.gather(*turns)) == [200, 200, 400]
        assert len(await client.list_texts()) == 4
        await asyncio.sleep(10)

    client.run(run_steps)
    statuses = sorted(each.status for each in list_written_usage(client.cluster, METRO))
    assert statuses == ["completed", "completed"]


def test_answers_that_do_not_fit_the_document_are_appended(monkeypatch):
    """K1224. The sweep has the faults and the deletes."""
    monkeypatch.setattr(document, "MAX_APPENDED_BYTES", 100)
    client = Client(journal=SHORT_RETENTION)

    async def list_ids(query=""):
        path = f"{client.path}/items?order=asc{query}"
        return [e["id"] for e in (await client.fleet.call(ENTRY_ROUTER, "GET", path)).body["data"]]

    async def run_steps():
        for text in "ab":
            assert (await client.create_turn(text)).status == 200
            await client.fleet.call(ENTRY_ROUTER, "POST", f"{client.path}/items", build_items(text))
        await asyncio.sleep(EXPIRY_S)
        assert await client.list_texts() == ["a", "answer", "a", "b", "answer", "b"]
        item_ids = await list_ids()
        for index in 2, 3:
            assert await client.call("DELETE", f"{client.path}/items/{item_ids[index]}") == 200
            assert await list_ids(f"&after={item_ids[index]}") == item_ids[index + 1 :]
        assert await client.list_texts() == ["a", "answer", "answer", "b"]

    client.run(run_steps)


@pytest.mark.parametrize("deleted", ["item", "response", "conversation", "by release 0.9.0"])
def test_overflow_is_erased_after_a_write_of_release_0_9_0(monkeypatch, deleted):
    """K2361."""
    monkeypatch.setattr(document, "MAX_APPENDED_BYTES", 100)
    monkeypatch.setattr(turn_linker, "START_DELAY_S", 15 if "0.9.0" in deleted else 1000)
    client = Client(journal=SHORT_RETENTION)
    database = client.cluster.object_service.database

    async def run_steps():
        (path,) = (each for each in database.objects if each.startswith("conversations/"))
        paths = {"response": f"responses/{(await client.create_turn()).body['id']}"}
        items = await client.fleet.call(ENTRY_ROUTER, "GET", f"{client.path}/items")
        paths |= {
            "item": f"{client.path}/items/{items.body['last_id']}",
            "conversation": client.path,
        }
        fields = decode_object(path, database.objects[path].data, dict) | {"overflow_ids": []}
        database.write_object(path, encode_object(fields), database.objects[path].version)
        if deleted in paths:
            assert await client.call("DELETE", paths[deleted]) == 200
        else:
            database.delete_object(path)
        await client.fleet.wait_for_erasure(SECRET)

    client.run(run_steps)


def test_delete_erases_a_prewarm_and_leaves_nothing_that_keeps_the_metro():
    client = Client()

    async def has_conversations(router):
        return await router.storage.conversation_objects.has_objects()

    async def run_steps():
        assert (await client.create_turn(prompt_cache_options={"prewarm": True})).status == 200
        await client.create_turn("other")
        assert await client.list_texts() == ["other", "answer"]
        assert await call_router(client.cluster, ENTRY_ROUTER, has_conversations)
        assert await client.call("DELETE", client.path) == 200
        await client.fleet.wait_for_erasure(SECRET)
        await asyncio.sleep(15)
        for router_id in ENTRY_ROUTER, METRO_ROUTERS[0]:
            assert not await call_router(client.cluster, router_id, has_conversations)

    client.run(run_steps)


def test_delete_of_a_tenant_erases_the_responses_of_its_conversations():
    client = Client()

    async def run_steps():
        await client.create_turn()
        for simulated in client.cluster.routers.values():
            apply_directly(simulated.router.registry.current, DeleteTenant("tenant"))
        await client.fleet.wait_for_erasure(SECRET)

    client.run(run_steps)


def create_turn_after_failures(monkeypatch, pause_s):
    """Return the statuses of a turn at the limit of failures, and of one after `pause_s`."""
    monkeypatch.setattr(document, "MAX_ITEM_COUNT", 3)
    monkeypatch.setattr("hearthline.router.api.conversations.access.MAX_ITEM_COUNT", 3)
    client, statuses = Client(journal=SHORT_RETENTION), []

    async def run_steps():
        for _ in range(3):
            reply = await client.create_turn(background=True, max_output_tokens=900)
            await client.call("POST", f"responses/{reply.body['id']}/cancel")
        statuses.append((await client.create_turn()).status)
        await asyncio.sleep(pause_s)
        statuses.append((await client.create_turn()).status)

    client.run(run_steps)
    return statuses


def test_expired_failures_do_not_end_a_conversation(monkeypatch):
    assert create_turn_after_failures(monkeypatch, EXPIRY_S) == [400, 200]


@expect_failure("K1242: the document lists each failed response until its text has expired")
def test_unexpired_failures_do_not_end_a_conversation(monkeypatch):
    assert create_turn_after_failures(monkeypatch, 0) == [200, 200]


def test_document_of_release_0_9_0_opens_with_its_pending_turn():
    client = Client()
    database = client.cluster.object_service.database
    old_fields = "created_at metadata items pending_ids is_deleted revision unused_ids"

    async def run_steps():
        await client.create_turn(background=True)
        ((path, stored),) = (
            each for each in database.objects.items() if "conversations/" in each[0]
        )
        fields = decode_object(path, stored.data, dict)
        assert fields["pending_ids"]
        old_data = encode_object({name: fields[name] for name in old_fields.split()})
        database.write_object(path, old_data, stored.version)
        await asyncio.sleep(5)
        assert await client.list_texts() == TURN

    client.run(run_steps)


def test_metro_without_an_api_key_reaches_only_the_turns_of_its_own_conversations():
    client = Client()

    async def call_without_key(step, response_id, conversation_id):
        async def call_turn(router):
            try:
                await router.service.call_turn(
                    "tenant", response_id, TurnCall(step, conversation_id), NO_KEY
                )
            except RequestError as error:
                return error.failure.status
            return 200

        return await call_router(client.cluster, ENTRY_ROUTER, call_turn)

    async def run_steps():
        call = client.fleet.call_until_success
        foreign_id = (await call(METRO_ROUTERS[0], "POST", "conversations"))["id"]
        response_id = (await call(ENTRY_ROUTER, "POST", "responses", build_turn(foreign_id, "a")))[
            "id"
        ]
        for step in TurnStep.READ, TurnStep.ERASE:
            assert await call_without_key(step, response_id, foreign_id) == 401
            assert await call_without_key(step, response_id, client.conversation_id) == 404
        for step in TurnStep.FIND, TurnStep.CONFIRM:
            assert await call_without_key(step, response_id, client.conversation_id) == 401
        assert await client.call("GET", f"responses/{response_id}") == 200

    client.run(run_steps)


def test_long_chain_continues_after_its_copy_is_gone():
    fleet = Fleet()

    async def run_steps():
        body, response_ids = {"model": MODEL, "input": "a", "max_output_tokens": 16}, [None]
        for _ in range(201):
            body["previous_response_id"] = response_ids[-1]
            created = await fleet.call_until_success(METRO_ROUTERS[0], "POST", "responses", body)
            response_ids.append(created["id"])
        await asyncio.sleep(170)
        await fleet.call_until_success(METRO_ROUTERS[0], "DELETE", f"responses/{response_ids[-1]}")
        calls = (fleet.call(METRO_ROUTERS[1], "POST", "responses", body) for _ in range(2))
        for reply in await asyncio.gather(*calls):
            assert reply.status == 200, reply.content
            assert int(reply.headers["hearthline-deadline-ms"]) > 1500

    fleet.run(run_steps)


def test_chain_whose_reads_exceed_the_cpu_budget_continues(monkeypatch):
    """K2263."""
    fleet = Fleet()

    async def run_steps():
        body, response_ids = {"model": MODEL, "input": "a", "max_output_tokens": 1}, [None]
        for _ in range(61):
            body["previous_response_id"] = response_ids[-1]
            created = await fleet.call_until_success(METRO_ROUTERS[0], "POST", "responses", body)
            response_ids.append(created["id"])
        await fleet.call_until_success(METRO_ROUTERS[0], "DELETE", f"responses/{response_ids[-1]}")
        monkeypatch.setattr("hearthline.router.api.calls.CALL_COST_S", 0.01)
        return (await fleet.call(METRO_ROUTERS[1], "POST", "responses", body)).status

    assert fleet.run(run_steps) == 200


def remove_links(database):
    """Leave the conversations' objects as release 0.9.0 has stored them."""
    for path, stored in list(database.objects.items()):
        if "=turns" in path:
            database.delete_object(path)
        elif path.startswith("conversations/"):
            fields = decode_object(path, stored.data, dict) | {"has_links": False}
            database.write_object(path, encode_object(fields), stored.version)


@pytest.mark.parametrize("pause_s", [0, EXPIRY_S])
def test_delete_of_an_expired_turn_of_release_0_9_0_removes_its_items(monkeypatch, pause_s):
    """K1620. The first scan fails for an outage, and the second precedes or follows the expiry."""
    monkeypatch.setattr(turn_linker, "START_DELAY_S", 12)
    monkeypatch.setattr(turn_linker, "SCAN_INTERVAL_S", pause_s + 3)
    monkeypatch.setattr(turn_linker, "_PAGE_SIZE", 2)
    client = Client(journal=SHORT_RETENTION)
    database = client.cluster.object_service.database

    async def run_steps():
        await client.create_turn("kept")
        path = f"responses/{(await client.create_turn()).body['id']}"
        for _ in range(4):
            await client.fleet.call_until_success(ENTRY_ROUTER, "POST", "conversations")
        remove_links(database)
        with mock.patch.object(TurnLookup, "_link_turn", side_effect=OutageError) as link_turn:
            while not link_turn.called:
                await asyncio.sleep(0.5)
        await asyncio.sleep(EXPIRY_S + 20)
        assert await client.call("GET", path) == 410
        assert await client.call("DELETE", path, METRO_ROUTERS[0]) == 200
        assert await client.list_texts() == ["kept", "answer"]
        await client.fleet.wait_for_erasure(SECRET)
        await asyncio.sleep(15)
        assert client.list_owed_keys() == []

    client.run(run_steps)


@expect_failure("K983: only a response's own metro can erase it")
def test_delete_erases_the_archived_text_of_a_metro_that_never_returns():
    client = Client()

    async def run_steps():
        await client.create_turn()
        await asyncio.sleep(10)
        for router_id in METRO_ROUTERS:
            client.cluster.routers[router_id].kill()
        client.set_lost_metros(METRO)
        check_setup(await client.call("DELETE", client.path) == 200, "the delete to succeed")
        await client.fleet.wait_for_erasure(SECRET, 60)

    client.run(run_steps)


@pytest.mark.parametrize("router_id", [ENTRY_ROUTER, *METRO_ROUTERS])
@pytest.mark.parametrize("is_old", [False, True])
def test_repeat_through_release_0_9_0_ends_the_hold_of_a_keyed_turn(monkeypatch, router_id, is_old):
    """K2403. The first call hangs before it lists the turn. No repeat sends `RELEASE`."""
    client, answer_query = Client(), Resolver._query_owned_request

    async def answer_old_query(resolver, request, query, sink):
        return await answer_query(resolver, request, replace(query, keeps_hold=False), sink)

    async def run_steps():
        body = build_turn(client.conversation_id, SECRET, background=True)
        with mock.patch.object(NewTurn, "begin_turn", lambda *_: asyncio.sleep(600)):
            asyncio.ensure_future(client.create_turn(key="key", background=True))  # noqa: RUF006
            await asyncio.sleep(2)
        monkeypatch.setattr(NewTurn, "_release_request", mock.AsyncMock())
        if is_old:
            monkeypatch.setattr(Resolver, "_query_owned_request", answer_old_query)
        call = client.fleet.call_until_success
        response_id = (await call(router_id, "POST", "responses", body, key="key"))["id"]
        response = await call(router_id, "GET", f"responses/{response_id}?wait=60")
        assert (response["status"] != "failed") == is_old
        assert await client.list_texts() == (TURN if is_old else [])

    client.run(run_steps)


def test_damaged_conversation_is_deleted_and_leaves_only_a_tombstone():
    """K1231."""
    client = Client()
    objects = client.cluster.object_service.database.objects

    async def run_steps():
        call = client.fleet.call_until_success
        await call(ENTRY_ROUTER, "POST", f"{client.path}/items", build_items(SECRET))
        (path,) = client.fleet.find_text(SECRET)
        data = bytearray(objects[path].data)
        data[len(data) // 2] ^= 0xFF
        objects[path] = StoredObject(bytes(data), "damaged")
        assert await client.call("GET", client.path) == 503
        assert await client.call("DELETE", client.path) == 200
        assert objects[path].data == TOMBSTONE
        assert await client.call("GET", client.path) == 404

    client.run(run_steps)


@pytest.mark.parametrize("key", ["key", None])
def test_turn_whose_release_is_unknown_gets_no_id_before_its_refusal(key):
    client = Client()

    def pause_metro(process, operation, path):
        if operation == "write" and path.startswith("conversations/"):
            client.cluster.object_service.observers.clear()
            for router_id in METRO_ROUTERS:
                client.cluster.routers[router_id].pause()

    async def run_steps():
        client.cluster.object_service.observers.append(pause_metro)
        turn = asyncio.ensure_future(client.create_turn(key=key, background=True))
        await asyncio.sleep(40)
        for router_id in METRO_ROUTERS:
            client.cluster.routers[router_id].resume()
        if (reply := await turn).status == 200:
            path = f"responses/{reply.body['id']}?wait=30"
            response = await client.fleet.call_until_success(ENTRY_ROUTER, "GET", path)
            assert response["status"] != "failed"
        else:
            assert reply.is_retryable if key else reply.body["error"]["code"] == "turn_unconfirmed"
            arguments = ENTRY_ROUTER, "POST", "responses"
            body = build_turn(client.conversation_id, SECRET, background=True)
            await client.fleet.call_until_success(*arguments, body, key=key)
            await asyncio.sleep(10)
            assert await client.list_texts() == TURN

    client.run(run_steps)
