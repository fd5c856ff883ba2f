"""Stored histories give the whole conversation for as long as its last turn is retained."""

import asyncio
import random
import tracemalloc

import pytest
from msgspec.structs import replace

from hearthline.protocol.errors import RequestError
from hearthline.router import failures
from hearthline.router.api.accounts import MAX_CONCURRENT_READS
from hearthline.router.api.responses.conversations import (
    MAX_READ_COUNT,
    MAX_SOURCE_COUNT,
    Conversation,
)
from hearthline.router.api.responses.input_items import translate_item
from tests.support.api import MODEL, build_text_events
from tests.support.api_conversations import (
    MARGIN_S,
    RETENTION_S,
    Responses,
    build_question,
    encode_turn_after_skew,
)


def build_reference(response_id):
    return {"type": "item_reference", "id": f"msg_{response_id}_1_0"}


@pytest.mark.parametrize("reference_share", [0, 0.5, 1])
@pytest.mark.parametrize("seed", range(5))
async def test_random_conversation_is_whole_after_a_bounded_number_of_reads(seed, reference_share):
    rng, responses = random.Random(seed), Responses()
    turns = [(None, [], [], 0.0)]
    for index in range(80):
        responses.now += rng.choice([1] * 8 + [MARGIN_S - 1, RETENTION_S])
        retained = [turn for turn in turns[-3:] if responses.now - turn[3] <= RETENTION_S]
        parent_id, items, expected, _ = rng.choice(retained)
        items, expected = [*items, build_question(f"q{index}")], [*expected, f"q{index}"]
        responses.read_count = 0
        request = (None, items) if rng.random() < reference_share else (parent_id, items[-1:])
        response_id, texts = await responses.add_turn(*request)
        assert texts == expected
        assert responses.read_count <= MAX_SOURCE_COUNT + 1
        items.append(build_reference(response_id))
        turns.append((response_id, items, [*expected, response_id], responses.now))


async def test_quick_turns_store_only_their_own_input():
    responses, response_id = Responses(), None
    for index in range(MAX_SOURCE_COUNT + 1):
        response_id, _ = await responses.add_turn(response_id, [build_question(f"<{index}>")])
    assert [each.history.count(b"<") for each in responses.outcomes.values()] == [1] * (index + 1)


async def test_turn_copies_an_old_source_whose_router_had_a_fast_clock():
    assert b"first" in await encode_turn_after_skew(MARGIN_S + 1)
    assert b"first" not in await encode_turn_after_skew(MARGIN_S - 1)


async def test_edited_copy_of_an_item_does_not_replace_it():
    responses = Responses()
    first_id, _ = await responses.add_turn(None, [build_question("a")])
    edited = {"role": "assistant", "content": "edited", "id": build_reference(first_id)["id"]}
    second_id, _ = await responses.add_turn(None, [edited])
    _, texts = await responses.add_turn(second_id, [build_reference(first_id)])
    assert texts == ["edited", second_id, first_id]


async def test_snapshot_does_not_replace_an_answer_that_was_still_running():
    responses = Responses()
    running_id, _ = await responses.add_turn(None, [build_question("a")])
    outcome = responses.outcomes[running_id]
    responses.outcomes[running_id] = outcome.info
    responses.now += MARGIN_S + 1  # A source of this age makes the next turn a snapshot.
    snapshot_id, texts = await responses.add_turn(None, [build_reference(running_id)])
    assert texts == ["req_"]
    responses.outcomes[running_id] = replace(outcome, finished_at=responses.now)
    references = [build_reference(running_id), build_reference(snapshot_id)]
    assert (await responses.add_turn(None, references))[1] == [running_id, snapshot_id]
    assert (await responses.add_turn(snapshot_id, []))[1] == [running_id, snapshot_id]


async def test_histories_that_are_read_take_no_more_memory_than_their_size():
    responses = Responses()
    padded = build_question("a") | {"annotations": [[[0]]] * 10_000}
    for _ in range(10):
        await responses.add_turn(None, [padded])
    size_bytes = sum(len(outcome.history) for outcome in responses.outcomes.values())
    tracemalloc.start()
    try:
        await responses.add_turn(None, list(map(build_reference, responses.outcomes)))
        assert tracemalloc.get_traced_memory()[1] < size_bytes
    finally:
        tracemalloc.stop()


async def test_sources_of_unrelated_conversations_do_not_count_towards_the_limit():
    responses, last_ids = Responses(), []
    for _ in range(MAX_READ_COUNT):
        response_id = None
        for _ in range(3):
            response_id, _ = await responses.add_turn(response_id, [build_question("a")])
        last_ids.append(response_id)
    assert (await responses.add_turn(None, list(map(build_reference, last_ids))))[1] == last_ids


async def test_reads_of_unrelated_responses_are_bounded():
    responses = Responses()
    for _ in range(2 * MAX_READ_COUNT):
        await responses.add_turn(None, [build_question("a")])
    with pytest.raises(RequestError, match="unrelated responses"):
        await responses.add_turn(None, list(map(build_reference, responses.outcomes)))
    assert responses.read_count == MAX_READ_COUNT


async def test_cancelled_turn_keeps_its_copies_of_expired_answers():
    responses = Responses()
    first_id, _ = await responses.add_turn(None, [build_question("a")])
    responses.now += RETENTION_S
    cancelled_id, _ = await responses.add_turn(None, [build_reference(first_id)])
    outcome = responses.outcomes[cancelled_id]
    responses.outcomes[cancelled_id] = replace(outcome, failure=failures.CANCELLED, events=["seen"])
    responses.now += MARGIN_S + 1
    references = [build_reference(first_id), build_reference(cancelled_id)]
    assert (await responses.add_turn(None, references))[1] == [first_id, "seen"]
    with pytest.raises(RequestError, match="request_cancelled"):
        await responses.add_turn(cancelled_id, [])


@pytest.mark.parametrize("fields", [{}, {"history": b"", "failure": failures.EXPIRED}])
async def test_reference_to_an_item_whose_text_was_lost_is_refused(fields):
    responses = Responses()
    response_id, _ = await responses.add_turn(None, [build_question("a")])
    fields = {"failure": failures.CANCELLED, "events": []} | fields
    responses.outcomes[response_id] = replace(responses.outcomes[response_id], **fields)
    with pytest.raises(RequestError, match="has lost it"):
        await responses.add_turn(None, [build_reference(response_id)])


@pytest.mark.parametrize("turn_count", [1, 3])
async def test_unrelated_responses_are_read_in_few_round_trips(turn_count):
    responses, response_ids = Responses(), []
    for _ in range(MAX_READ_COUNT):
        response_id = None
        for _ in range(turn_count):
            response_id, _ = await responses.add_turn(response_id, [build_question("a")])
        response_ids.append(response_id)
    round_trip_count = 0

    async def read_remotely(response_id):
        nonlocal round_trip_count
        started_count = round_trip_count
        await asyncio.sleep(0)
        round_trip_count = max(round_trip_count, started_count + 1)
        return await responses.read_state(response_id)

    conversation = Conversation(None, list(map(build_reference, response_ids)), read_remotely)
    items = await conversation.resolve_items()
    assert [translate_item(item, "")["content"] for item in items] == response_ids
    assert round_trip_count <= 4 + turn_count  # Two responses and their sources, then the rest.


async def test_failed_read_of_a_response_that_is_not_needed_is_ignored():
    responses = Responses()
    copied_id, _ = await responses.add_turn(None, [build_question("a")])
    responses.now += MARGIN_S + 1
    response_ids = [copied_id, (await responses.add_turn(None, [build_reference(copied_id)]))[0]]
    response_ids += [(await responses.add_turn(None, [build_question("b")]))[0] for _ in range(3)]

    async def read_state(response_id):
        if response_id == copied_id:
            raise RequestError(failures.JOURNAL_UNAVAILABLE)
        return await responses.read_state(response_id)

    items = await Conversation(
        None, list(map(build_reference, response_ids)), read_state
    ).resolve_items()
    assert [translate_item(item, "")["content"] for item in items] == response_ids
    with pytest.raises(RequestError) as raised:
        references = list(map(build_reference, [copied_id, *response_ids[2:]]))
        await Conversation(None, references, read_state).resolve_items()
    assert raised.value.failure is failures.JOURNAL_UNAVAILABLE


@pytest.mark.parametrize("text_bytes", [10, 200_000])
async def test_requests_of_a_tenant_share_a_limit_on_concurrent_reads(
    http, service, monkeypatch, text_bytes
):
    monkeypatch.setattr("hearthline.router.api.calls._QUERY_SLOT_TIMEOUT_S", 60)
    monkeypatch.setattr("hearthline.router.api.calls._MAX_READ_WAIT_S", 60)
    responses, request_count = Responses(), 8
    response_ids = [(await responses.add_turn(None, [build_question("a")]))[0] for _ in range(62)]
    events = build_text_events("a" * text_bytes)
    for each in response_ids[:60]:
        responses.outcomes[each] = replace(responses.outcomes[each], events=events)
    running_count = max_running_count = 0

    async def read_output(tenant, response_id, key_hash):
        nonlocal running_count, max_running_count
        running_count += 1
        max_running_count = max(max_running_count, running_count)
        await asyncio.sleep(0.01)
        running_count -= 1
        return await responses.read_state(response_id)

    async def send_request():
        body = {"model": MODEL, "input": list(map(build_reference, response_ids))}
        async with http.post("/v1/responses", json=body) as response:
            return response.status

    service.read_output = read_output
    statuses = await asyncio.gather(*(send_request() for _ in range(request_count)))
    assert max_running_count <= MAX_CONCURRENT_READS
    if text_bytes == 10:
        assert set(statuses) == {200}
    else:  # The conversation is too large after six outputs.
        assert set(statuses) <= {400, 429}
        assert responses.read_count < 60 * request_count


@pytest.mark.parametrize("service_tier", ["default", "flex"])
async def test_burst_of_turns_is_read_in_order(http, service, monkeypatch, service_tier):
    """A flex turn outlasts the others' limit, which would otherwise refuse every waiting one."""
    max_wait_s = 0 if service_tier == "flex" else 60
    monkeypatch.setattr("hearthline.router.api.calls._MAX_READ_WAIT_S", max_wait_s)
    responses, latest_id, read_ids = Responses(), None, []
    for _ in range(8):
        latest_id, *_ = await responses.add_turn(latest_id, [build_question("a")])

    async def read_output(tenant, response_id, key_hash):
        read_ids.append(response_id)
        await asyncio.sleep(0.5 if len(read_ids) <= MAX_CONCURRENT_READS else 0.01)
        return await responses.read_state(response_id)

    async def send_request():
        body = {"model": MODEL, "input": "a", "previous_response_id": latest_id}
        async with http.post("/v1/responses", json=body | {"service_tier": service_tier}) as reply:
            return reply.status

    service.read_output = read_output
    assert set(await asyncio.gather(*(send_request() for _ in range(96)))) == {200}
    assert set(read_ids[:96]) != {latest_id}


async def test_request_is_refused_only_for_reads_of_other_requests(http, service, monkeypatch):
    monkeypatch.setattr("hearthline.router.api.calls._QUERY_SLOT_TIMEOUT_S", 60)
    responses, blocked_ids, is_released = Responses(), [], asyncio.Event()
    response_ids = [(await responses.add_turn(None, [build_question("a")]))[0] for _ in range(62)]

    async def read_output(tenant, response_id, key_hash):
        if response_id in response_ids[:60]:
            blocked_ids.append(response_id)
            await is_released.wait()
        return await responses.read_state(response_id)

    async def send_request(referenced_ids):
        body = {"model": MODEL, "input": list(map(build_reference, referenced_ids))}
        async with http.post("/v1/responses", json=body) as response:
            return response.status, "retry-after-ms" in response.headers

    service.read_output = read_output
    first_request = asyncio.create_task(send_request(response_ids))
    try:
        async with asyncio.timeout(10):
            while len(blocked_ids) < MAX_CONCURRENT_READS:
                await asyncio.sleep(0.01)
            assert await send_request(response_ids[-1:]) == (429, True)
    finally:
        is_released.set()
    assert await first_request == (200, False)
