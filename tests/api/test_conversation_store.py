"""The bounds of `/v1/conversations`, and an object store that loses writes and replies."""

import asyncio
import itertools
import math
import random

import openai
import pytest

from hearthline.archive import conversation_objects
from hearthline.archive.concurrency import map_concurrently
from hearthline.archive.conversation_objects import Action, ConversationObjects, ObjectCall
from hearthline.archive.encoding import decode_object
from hearthline.objects.sqlite import SqliteObjectStore
from hearthline.protocol.errors import RequestError
from hearthline.router import failures
from hearthline.router.api.conversations import access
from hearthline.router.api.conversations.document import MAX_RUNNING_TURNS, Document, Size
from hearthline.runtime import Runtime
from tests.support.api import MODEL
from tests.support.expected_failures import expect_failure
from tests.support.sdk import expect_error

QUOTA_BYTES = 10 << 20


@pytest.fixture
async def objects(service, tmp_path):
    store, runtime = SqliteObjectStore(tmp_path / "objects.db"), Runtime(rng=random.Random(1))
    objects = ConversationObjects(store, "metro", QUOTA_BYTES, runtime)
    service.create_conversation_id = lambda tenant: f"conv_{runtime.generate_secret(8).hex()}"
    service.call_conversation = lambda *arguments: objects.run_call(*arguments[:3])
    yield objects
    await runtime.cancel_tasks()
    await store.close()


@pytest.fixture
async def conversation_id(sdk, objects):
    return (await sdk.conversations.create()).id


def inject_write_faults(service, objects, draw_fault):
    """`draw_fault` returns None, or whether the failing write takes effect."""

    async def call_conversation(tenant, conversation_id, call, key):
        is_applied = draw_fault() if call.action is Action.REPLACE else None
        if is_applied is not False:
            reply = await objects.run_call(tenant, conversation_id, call)
        if is_applied is not None:
            raise RequestError(failures.ARCHIVE_UNAVAILABLE)
        return reply

    service.call_conversation = call_conversation


async def add_text(sdk, conversation_id, text, **options):
    items = [{"role": "user", "content": text}]
    return await sdk.conversations.items.create(conversation_id, items=items, **options)


async def list_texts(sdk, conversation_id):
    return [item.content[0].text async for item in sdk.conversations.items.list(conversation_id)]


async def test_keyed_additions_apply_once_through_lost_writes_and_replies(
    sdk, service, objects, conversation_id
):
    rng = random.Random(7)
    inject_write_faults(service, objects, lambda: rng.choice([None, None, True, False]))
    retrying = sdk.with_options(max_retries=9)
    await asyncio.gather(
        *(
            add_text(retrying, conversation_id, text, extra_headers={"Idempotency-Key": text})
            for text in map(str, [*range(25), *range(25)])
        )
    )
    assert sorted(map(int, await list_texts(sdk, conversation_id))) == list(range(25))


async def test_key_of_an_addition_outlasts_its_items_and_refuses_another_body(sdk, conversation_id):
    keyed = {"extra_headers": {"Idempotency-Key": "key"}}
    page = await add_text(sdk, conversation_id, "a", **keyed)
    with expect_error(422, failures.KEY_REUSED.code):
        await add_text(sdk, conversation_id, "b", **keyed)
    await sdk.conversations.items.delete(page.first_id, conversation_id=conversation_id)
    assert await add_text(sdk, conversation_id, "a", **keyed) == page
    assert await list_texts(sdk, conversation_id) == []


async def test_addition_without_a_key_is_not_retried_once_it_may_have_applied(
    sdk, service, objects, conversation_id
):
    inject_write_faults(service, objects, lambda: False)
    with expect_error(503, "archive_unavailable") as raised:
        await add_text(sdk, conversation_id, "a")
    assert raised.value.response.headers["x-should-retry"] == "false"


@pytest.mark.parametrize("is_streamed", [False, True])
async def test_turn_that_cannot_be_recorded_is_not_acknowledged(
    sdk, service, objects, conversation_id, is_streamed
):
    inject_write_faults(service, objects, lambda: False)
    with expect_error(503, "archive_unavailable") as raised:
        await sdk.responses.create(
            model=MODEL, input="a", conversation=conversation_id, stream=is_streamed
        )
    assert "x-request-id" not in raised.value.response.headers
    assert service.is_abandoned.is_set()


@pytest.fixture
def finished_service(service):
    """Describes its request by the outcome, as a router does once that is committed."""
    describe = service.describe

    async def describe_outcome(tenant, request_id, *arguments, is_poll=False, **options):
        if is_poll:
            return await service.fetch(tenant, request_id, None)
        return await describe(tenant, request_id, *arguments, **options)

    service.describe = describe_outcome


@pytest.mark.usefixtures("finished_service")
@pytest.mark.parametrize("is_background", [False, True])
async def test_refused_turn_whose_record_was_written_is_not_appended(
    sdk, service, objects, conversation_id, is_background
):
    call_store, is_down = service.call_conversation, False

    async def fail_after_first_write(tenant, conversation_id, call, key):
        nonlocal is_down
        reply = None if is_down else await call_store(tenant, conversation_id, call, key)
        if is_down := is_down or call.action is Action.REPLACE:
            raise RequestError(failures.ARCHIVE_UNAVAILABLE)
        return reply

    service.call_conversation = fail_after_first_write
    with expect_error(503, "archive_unavailable"):
        await sdk.responses.create(
            model=MODEL, input="a", conversation=conversation_id, background=is_background
        )
    service.call_conversation = call_store
    assert await list_texts(sdk, conversation_id) == []
    assert service.receipts == []


@pytest.mark.usefixtures("finished_service")
@pytest.mark.parametrize("is_streamed", [False, True])
@pytest.mark.parametrize("failed_write_count", [5, math.inf])
async def test_turn_completes_only_once_its_conversation_has_it(
    sdk, service, objects, conversation_id, monkeypatch, is_streamed, failed_write_count
):
    async def create_turn():
        result = await sdk.responses.create(
            model=MODEL, input="a", conversation=conversation_id, stream=is_streamed
        )
        return [event async for event in result][-1].response if is_streamed else result

    numbers = itertools.count()
    inject_write_faults(
        service, objects, lambda: False if 1 <= next(numbers) <= failed_write_count else None
    )
    if failed_write_count == math.inf:
        monkeypatch.setattr(access, "APPEND_TIMEOUT_S", 0.3)
        with pytest.raises(openai.APIError) as raised:
            await create_turn()
        assert raised.value.code == "archive_unavailable"
    else:
        assert (await create_turn()).status == "completed"
        reply = await objects.run_call("tenant", conversation_id, ObjectCall(Action.READ))
        document = decode_object(conversation_id, reply.data, Document)
        assert (len(document.items), document.pending_ids) == (2, ())


@pytest.mark.parametrize(
    ("item", "param"),
    [
        ({"role": "robot", "content": "a"}, "items[1].role"),
        ({"role": "user"}, "items[1].content"),
        ({"type": "web_search_call", "id": "a"}, "items[1].type"),
        (
            {"type": "function_call_output", "call_id": 257 * "a", "output": ""},
            "items[1].tool_call_id",
        ),
        (
            {"role": "user", "content": 1025 * [{"type": "input_text", "text": ""}]},
            "items[1].content",
        ),
    ],
)
async def test_invalid_item_is_named_and_nothing_is_added(sdk, conversation_id, item, param):
    with pytest.raises(openai.BadRequestError) as raised:
        items = [{"role": "user", "content": "valid"}, item]
        await sdk.conversations.items.create(conversation_id, items=items)
    assert raised.value.param == param
    assert await list_texts(sdk, conversation_id) == []


async def test_full_conversation_refuses_items_until_one_is_deleted(sdk, conversation_id):
    pages = [await add_text(sdk, conversation_id, "a" * 1_000_000) for _ in range(4)]
    with expect_error(400, "context_length_exceeded"):
        await add_text(sdk, conversation_id, "b" * 200_000)
    await sdk.conversations.items.delete(pages[0].first_id, conversation_id=conversation_id)
    assert await add_text(sdk, conversation_id, "b" * 200_000)


@pytest.mark.usefixtures("finished_service")
async def test_turn_that_ends_in_an_outage_is_appended_by_the_next_read(
    sdk, service, objects, conversation_id, monkeypatch
):
    monkeypatch.setattr(access, "APPEND_TIMEOUT_S", 1)
    service.is_finished.clear()
    turn = sdk.responses.create(model=MODEL, input="a", conversation=conversation_id)
    turn = asyncio.create_task(turn)
    await service.is_waiting.wait()
    inject_write_faults(service, objects, lambda: False)
    service.is_finished.set()
    with expect_error(503, "archive_unavailable"):
        await turn
    inject_write_faults(service, objects, lambda: None)
    assert await list_texts(sdk, conversation_id) == ["Hello", "a"]


@pytest.mark.usefixtures("finished_service")
@pytest.mark.parametrize("failure", [failures.METRO_UNAVAILABLE, failures.INVALID_API_KEY])
async def test_fetch_of_a_turn_does_not_need_its_conversation(
    sdk, service, conversation_id, monkeypatch, failure
):
    async def refuse_call(*arguments):
        raise RequestError(failure)

    monkeypatch.setattr(access, "_FETCH_TIMEOUT_S", 0.1)
    response = await sdk.responses.create(model=MODEL, input="a", conversation=conversation_id)
    service.call_conversation = refuse_call
    assert (await sdk.responses.retrieve(response.id)).output_text == response.output_text


def test_running_turns_are_bounded_but_a_repeat_is_free():
    document = Document(0)
    for index in range(MAX_RUNNING_TURNS):
        document = document.begin_turn(str(index), Size(), "lost".__eq__)
    assert document.begin_turn("0", Size(), "lost".__eq__) is document
    assert document.begin_turn("new", Size(), is_in_lost_metro="0".__eq__).pending_ids[-1] == "new"
    with pytest.raises(RequestError, match="in progress"):
        document.begin_turn("new", Size(), "lost".__eq__)


async def test_sampled_size_enforces_the_tenants_quota(sdk, objects, conversation_id, monkeypatch):
    object_count, call = 3000, ObjectCall(Action.CREATE, b"a")
    await map_concurrently(lambda i: objects.run_call("tenant", str(i), call), range(object_count))
    expected_bytes = object_count * conversation_objects.MIN_COUNTED_BYTES
    for _ in range(5):
        assert await objects.estimate_bytes("tenant") == pytest.approx(expected_bytes, rel=0.15)
    assert await objects.estimate_bytes("other") == 0
    monkeypatch.setattr(conversation_objects, "ESTIMATE_INTERVAL_S", 0)
    with expect_error(400, "storage_limit_exceeded"):
        for _ in range(100):
            await sdk.conversations.create()
    with expect_error(400, "storage_limit_exceeded"):
        for _ in range(100):
            await add_text(sdk, conversation_id, "a")
    assert (await sdk.conversations.delete(conversation_id)).deleted


async def test_keyed_repeat_of_an_addition_may_order_its_keys_differently(sdk, conversation_id):
    keyed = {"extra_headers": {"Idempotency-Key": "key"}}
    page = await add_text(sdk, conversation_id, "a", **keyed)
    items = [{"content": "a", "role": "user"}]
    repeat = await sdk.conversations.items.create(conversation_id, items=items, **keyed)
    assert repeat.first_id == page.first_id
    assert await list_texts(sdk, conversation_id) == ["a"]


async def test_retry_after_a_refusal_is_not_taken_for_an_equal_earlier_call(sdk, conversation_id):
    await add_text(sdk, conversation_id, "yes")
    await add_text(sdk, conversation_id, "yes", extra_headers={"x-stainless-retry-count": "1"})
    assert await list_texts(sdk, conversation_id) == ["yes", "yes"]


@expect_failure("K1741: a retry after a lost reply is equal to that of a later, equal call")
async def test_retry_on_a_pooled_connection_adds_nothing_twice(sdk, conversation_id):
    lost = await add_text(sdk, conversation_id, "a")
    headers = {"x-stainless-retry-count": "1"}
    assert await add_text(sdk, conversation_id, "a", extra_headers=headers) == lost


@pytest.mark.parametrize("order", ["asc", "desc"])
async def test_pages_continue_after_deleted_items(sdk, conversation_id, order):
    items = [{"role": "user", "content": str(index)} for index in range(12)]
    await sdk.conversations.items.create(conversation_id, items=items)
    numbers = []
    async for item in sdk.conversations.items.list(conversation_id, limit=3, order=order):
        numbers.append(number := int(item.content[0].text))
        if number % 5:
            await sdk.conversations.items.delete(item.id, conversation_id=conversation_id)
    assert numbers == sorted(range(12), reverse=order == "desc")
    assert await list_texts(sdk, conversation_id) == ["10", "5", "0"]
