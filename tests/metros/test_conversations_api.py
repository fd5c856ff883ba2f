"""`/v1/conversations` through an entry and a metro of real processes, with the stock SDK."""

import json
import sqlite3
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import openai
import pytest
from msgspec.structs import replace

from hearthline.archive.conversation_objects import TOMBSTONE
from hearthline.objects.config import DEFAULT_SQLITE_NAME
from hearthline.testbed.fake_engine.config import MODEL
from hearthline.testbed.scenario import Metro
from tests.support.api import build_chunk_fields
from tests.support.cluster import start_cluster, use_mock_engine
from tests.support.operations import TWO_METROS, administer_cluster
from tests.support.scripted_engine import Script, build_stream, serve_scripted_engine
from tests.support.sdk import expect_error
from tests.support.waiting import wait_until


@pytest.fixture(scope="module")
def engine():
    with serve_scripted_engine() as engine:
        yield engine


@pytest.fixture(scope="module")
def cluster(engine, tmp_path_factory):
    metros = (Metro(name="entry", nodes=0, routers=2), Metro(name="east", nodes=1, routers=2))
    with start_cluster(
        tmp_path_factory.mktemp("conversations-api"),
        scenario=replace(TWO_METROS, metros=metros, forwarding=True),
        adjust_config=use_mock_engine(engine.url, "east-node-0", prefill_tokens_per_s=10**6),
    ) as cluster:
        yield cluster


@pytest.fixture
def clients(cluster):
    """Two for the entry, and two for the metro."""
    clients = [cluster.create_client(index) for index in range(4)]
    wait_until(lambda: all(each.models.list().data for each in clients))
    yield [each.with_options(max_retries=5) for each in clients]
    for client in clients:
        client.close()


def set_answer(engine, text, wait=lambda: None):
    """The engine calls `wait` before it finishes."""
    head, first, *rest = build_stream(
        build_chunk_fields({"content": text}), build_chunk_fields({}, "stop")
    )
    script = engine.scripts[None] = Script([[head, first, wait, *rest]])
    return script


def build_messages(*texts):
    return [{"role": "user", "content": text} for text in texts]


def list_texts(client, conversation_id):
    items = client.conversations.items.list(conversation_id, order="asc")
    return [item.content[0].text for item in items]


def create_turn(client, conversation_id, text, **fields):
    return client.responses.create(model=MODEL, conversation=conversation_id, input=text, **fields)


def test_each_kind_of_turn_is_appended_once_through_any_router(clients, engine):
    conversation = clients[0].conversations.create(items=build_messages("0"), metadata={"a": "b"})
    script, keyed = set_answer(engine, "yes"), {"extra_headers": {"Idempotency-Key": "turn"}}
    blocking = create_turn(clients[1], conversation.id, "1", **keyed)
    assert create_turn(clients[2], conversation.id, "1", **keyed).id == blocking.id
    *_, last = create_turn(clients[2], {"id": conversation.id}, "2", stream=True)
    assert last.response.conversation.id == conversation.id
    create_turn(clients[3], conversation.id, "unfetched", background=True)
    wait_until(lambda: len(list_texts(clients[0], conversation.id)) == 7)
    create_turn(clients[0], conversation.id, "unstored", store=False)
    expected = ["0", "1", "yes", "2", "yes", "unfetched", "yes"]
    assert [each["content"] for each in script.requests[-1]["messages"]] == [*expected, "unstored"]
    assert [list_texts(client, conversation.id) for client in clients] == [expected] * 4
    assert clients[3].conversations.update(conversation.id, metadata={"c": "d"}).metadata
    assert clients[1].conversations.retrieve(conversation.id).metadata == {"c": "d"}
    with expect_error(400, "previous_response_not_found"):
        clients[0].responses.create(model=MODEL, input="3", previous_response_id=blocking.id)


def test_concurrent_writers_lose_and_repeat_nothing(clients, engine):
    conversation_id = clients[2].conversations.create().id
    set_answer(engine, "yes")

    def add_pair(index):
        client = clients[index % 4]
        if index % 10 == 9:
            create_turn(client, conversation_id, str(index))
        else:
            items = build_messages(str(index), "yes")
            client.conversations.items.create(conversation_id, items=items)

    with ThreadPoolExecutor(24) as executor:
        list(executor.map(add_pair, range(120)))
    texts = list_texts(clients[0], conversation_id)
    assert sorted(map(int, texts[::2])) == list(range(120))
    assert texts[1::2] == ["yes"] * 120


def test_other_tenant_gets_404_from_every_call(cluster, clients):
    conversation_id = clients[0].conversations.create(items=build_messages("secret")).id
    (item,) = clients[0].conversations.items.list(conversation_id)
    with cluster.create_client(2, tenant_index=1) as other:
        conversations, items = other.conversations, other.conversations.items
        for call in [
            conversations.retrieve,
            conversations.delete,
            items.list,
            lambda each: conversations.update(each, metadata={}),
            lambda each: items.create(each, items=build_messages("x")),
            lambda each: items.retrieve(item.id, conversation_id=each),
            lambda each: items.delete(item.id, conversation_id=each),
            lambda each: create_turn(other, each, "x"),
            lambda each: other.responses.input_tokens.count(model=MODEL, conversation=each),
        ]:
            with expect_error(404, "conversation_not_found"):
                call(conversation_id)
    assert list_texts(clients[1], conversation_id) == ["secret"]


def test_each_delete_erases_the_other_copy(cluster, clients, engine):
    def count_objects():
        with closing(sqlite3.connect(cluster.state_directory / DEFAULT_SQLITE_NAME)) as database:
            query = "SELECT COUNT(*) FROM objects WHERE path GLOB 'conversations/*' AND data != ?"
            query += " AND path NOT GLOB '*/=*'"  # Markers and links have only IDs.
            return database.execute(query, (TOMBSTONE,)).fetchone()[0]

    object_count, conversation_id = count_objects(), clients[0].conversations.create().id
    set_answer(engine, "yes")
    responses = [create_turn(clients[1], conversation_id, text) for text in "abcd"]
    clients[2].responses.delete(responses[0].id)
    clients[3].chat.completions.delete(responses[1].id)
    item_id = responses[2].output[0].id
    clients[3].conversations.items.delete(item_id, conversation_id=conversation_id)
    assert list_texts(clients[0], conversation_id) == ["c", "d", "yes"]
    with expect_error(410, "request_deleted"):
        clients[0].responses.retrieve(responses[2].id)
    is_released = threading.Event()
    set_answer(engine, "yes", is_released.wait)
    running = create_turn(clients[1], conversation_id, "e", background=True)
    assert clients[2].conversations.delete(conversation_id).deleted
    is_released.set()
    for response in (*responses, running):
        with expect_error(410, "request_deleted"):
            clients[0].responses.retrieve(response.id)
    with expect_error(404, "conversation_not_found"):
        clients[1].conversations.retrieve(conversation_id)
    assert count_objects() == object_count


def test_cancelled_turn_adds_nothing(clients, engine):
    conversation_id, is_released = clients[0].conversations.create().id, threading.Event()
    set_answer(engine, "yes", is_released.wait)
    response = create_turn(clients[0], conversation_id, "a", background=True)
    assert list_texts(clients[2], conversation_id) == []
    clients[1].responses.cancel(response.id)
    is_released.set()
    assert list_texts(clients[3], conversation_id) == []


def test_delete_erases_the_input_of_a_cancelled_turn(clients, engine):
    conversation, is_released = clients[0].conversations.create(), threading.Event()
    set_answer(engine, "late", lambda: is_released.wait(30))
    response = create_turn(clients[0], conversation.id, "secret", background=True)
    clients[1].responses.cancel(response.id)
    is_released.set()
    assert list_texts(clients[2], conversation.id) == []
    assert clients[2].responses.input_items.list(response.id).data
    clients[3].conversations.delete(conversation.id)
    with expect_error(410, "request_deleted"):
        clients[2].responses.input_items.list(response.id)


def test_reference_is_refused_because_its_response_expires(clients, engine):
    set_answer(engine, "yes")
    source = clients[0].responses.create(model=MODEL, input="1")
    conversation = clients[0].conversations.create()
    items = [{"type": "item_reference", "id": source.output[0].id}, *build_messages("2")]
    with pytest.raises(openai.BadRequestError, match="Send the item itself"):
        create_turn(clients[1], conversation.id, items)
    with pytest.raises(openai.BadRequestError, match="Send the item itself"):
        clients[2].conversations.items.create(conversation.id, items=items)
    assert list_texts(clients[3], conversation.id) == []


def test_turn_outlives_the_router_that_accepted_it_and_is_billed(
    cluster, clients, engine, tmp_path
):
    conversation_id, is_released = clients[0].conversations.create().id, threading.Event()
    set_answer(engine, "yes", is_released.wait)
    options = {"stream": True, "extra_headers": {"Idempotency-Key": "killed"}}
    with create_turn(clients[1], conversation_id, "a", **options) as stream:
        response_id = next(stream).response.id
        cluster.kill_member("router", router_id := cluster.description.routers[1].id)
    is_released.set()
    assert wait_until(lambda: list_texts(clients[2], conversation_id)) == ["a", "yes"]
    cluster.restart_member("router", router_id)
    cluster.wait_until_ready()

    def list_billed_tokens():
        administer_cluster(cluster, "usage", "export", path := tmp_path / "usage", "--keep")
        records = map(json.loads, path.read_text().splitlines())
        return [each["completion_tokens"] for each in records if each["request_id"] == response_id]

    assert sum(wait_until(list_billed_tokens)) == 1
    assert "has conversations" in administer_cluster(cluster, "forwarding", "show").output
