"""A conversation is resolved from its turns, each of which stores only its own input."""

import asyncio
import contextlib
import gc
import random
import tracemalloc

import msgspec
import pytest
from msgspec.structs import replace

from hearthline.protocol.errors import RequestError
from hearthline.router import failures
from hearthline.router.api.accounts import MAX_CONCURRENT_READS
from tests.support.api import MODEL, build_text_events
from tests.support.api_conversations import Responses, build_question
from tests.support.expected_failures import expect_failure

CONVERSATION_COUNT = 64


def build_reference(response_id):
    return {"type": "item_reference", "id": f"msg_{response_id}_1_0"}


async def add_turns(responses, turn_count, response_id=None):
    for index in range(turn_count):
        response_id, _ = await responses.add_turn(response_id, [build_question(f"<{index}>")])
    return response_id


@pytest.mark.parametrize("reference_share", [0, 0.5, 1])
@pytest.mark.parametrize("seed", range(5))
async def test_random_conversation_is_whole_with_branches_moves_and_lost_copies(
    seed, reference_share
):
    rng, responses, turns = random.Random(seed), Responses(), [(None, [], [])]
    for index in range(80):
        if rng.random() < 0.1:
            responses.copies.clear()
        parent_id, items, expected = rng.choice(turns[-3:])
        items, expected = [*items, build_question(f"q{index}")], [*expected, f"q{index}"]
        request = (None, items) if rng.random() < reference_share else (parent_id, items[-1:])
        response_id, texts = await responses.add_turn(*request, rng.choice(["east", "west"]))
        assert texts == expected
        items.append(build_reference(response_id))
        turns.append((response_id, items, [*expected, response_id]))


@pytest.mark.parametrize("uses_references", [False, True])
async def test_follow_up_reads_only_the_latest_outcome(uses_references):
    responses, response_id, items = Responses(), None, []
    for index in range(30):
        items.append(build_question("a"))
        responses.read_count = 0
        request = (None, items) if uses_references else (response_id, items[-1:])
        response_id, texts = await responses.add_turn(*request, "east" if index < 20 else "west")
        assert (len(texts), responses.read_count) == (2 * index + 1, min(index, 1))
        items.append(build_reference(response_id))


async def test_each_outcome_stores_only_its_own_input():
    await add_turns(responses := Responses(), 30)
    assert {each.conversation_state.count(b"<") for each in responses.outcomes.values()} == {1}


async def test_snapshot_of_release_0_8_0_is_continued():
    first_id = await add_turns(responses := Responses(), 1)
    history = (
        b'{"input":[{"role":"user","content":"a"},'
        b'{"type":"message","role":"assistant","id":"msg_req_gone_1_0","content":"b"},'
        b'{"role":"user","content":"c"}]}'
    )
    responses.outcomes[first_id] = replace(responses.outcomes[first_id], conversation_state=history)
    assert (await responses.add_turn(first_id, []))[1] == ["a", "b", "c", first_id]


async def test_edited_copy_of_an_item_does_not_replace_it():
    responses = Responses()
    first_id, _ = await responses.add_turn(None, [build_question("a")])
    edited = {"role": "assistant", "content": "edited", "id": build_reference(first_id)["id"]}
    second_id, _ = await responses.add_turn(None, [edited])
    _, texts = await responses.add_turn(second_id, [build_reference(first_id)])
    assert texts == ["edited", second_id, first_id]


async def test_answer_that_was_still_running_is_not_copied():
    responses = Responses()
    first_id, _ = await responses.add_turn(None, [build_question("a")])
    running_id, _ = await responses.add_turn(None, [build_reference(first_id)])
    outcome = responses.outcomes[running_id]
    responses.outcomes[running_id] = outcome.info
    references = [build_reference(first_id), build_reference(running_id)]
    last_id, texts = await responses.add_turn(None, references)
    assert texts == [first_id, "partial"]
    responses.outcomes[running_id], responses.read_count = outcome, 0
    assert (await responses.add_turn(last_id, []))[1] == [first_id, running_id, last_id]
    assert responses.read_count == 2


async def test_refused_history_leaves_no_cycle():
    responses = Responses()
    for _ in range(6):
        await responses.add_turn(None, [build_question("a" * 900_000)])
    references = list(map(build_reference, responses.outcomes))
    for outcome in responses.outcomes.values():
        outcome.events.append("a" * 900_000)
    gc.collect()
    tracemalloc.start()
    try:
        with contextlib.suppress(RequestError):
            await responses.add_turn(None, references)
            raise AssertionError("the history fits")
        await asyncio.sleep(0)
        assert tracemalloc.get_traced_memory()[0] < 500_000
    finally:
        tracemalloc.stop()


async def test_histories_that_are_read_take_no_more_memory_than_their_size():
    responses = Responses()
    padded = build_question("a") | {f"{index:x}": [] for index in range(10_000)}
    for _ in range(10):
        await responses.add_turn(None, [padded])
    size_bytes = sum(len(outcome.conversation_state) for outcome in responses.outcomes.values())
    tracemalloc.start()
    try:
        await responses.add_turn(None, list(map(build_reference, responses.outcomes)))
        assert tracemalloc.get_traced_memory()[1] < size_bytes
    finally:
        tracemalloc.stop()


async def test_reads_end_at_a_limit_on_their_size():
    responses = Responses()
    for _ in range(100):
        response_id = await add_turns(responses, 1)
        events = build_text_events("a" * 100_000)
        responses.outcomes[response_id] = replace(responses.outcomes[response_id], events=events)
    responses.hold_read_slot = lambda slots=asyncio.Semaphore(1): slots  # noqa: B008
    read_state = responses.read_state
    responses.read_state = lambda each: asyncio.create_task(read_state(each))
    with pytest.raises(RequestError, match="too large"):
        await responses.add_turn(None, list(map(build_reference, responses.outcomes)))
    assert responses.read_count < 50


async def test_cancelled_turn_can_be_referred_to_but_not_continued():
    cancelled_id = await add_turns(responses := Responses(), 2)
    outcome = responses.outcomes[cancelled_id]
    responses.outcomes[cancelled_id] = replace(outcome, failure=failures.CANCELLED, events=["seen"])
    assert (await responses.add_turn(None, [build_reference(cancelled_id)]))[1] == ["seen"]
    with pytest.raises(RequestError, match="request_cancelled"):
        await responses.add_turn(cancelled_id, [])


@pytest.mark.parametrize("fields", [{}, {"conversation_state": b"", "failure": failures.EXPIRED}])
async def test_reference_to_an_item_whose_text_was_lost_is_refused(fields):
    responses = Responses()
    response_id, _ = await responses.add_turn(None, [build_question("a")])
    fields = {"failure": failures.CANCELLED, "events": []} | fields
    responses.outcomes[response_id] = replace(responses.outcomes[response_id], **fields)
    with pytest.raises(RequestError, match="has lost it"):
        await responses.add_turn(None, [build_reference(response_id)])


async def test_conversation_without_a_copy_is_read_in_few_round_trips():
    last_id = await add_turns(responses := Responses(), 200)
    round_trip_count, read_state = 0, responses.read_state

    async def read_remotely(response_id):
        nonlocal round_trip_count
        started_count = round_trip_count
        await asyncio.sleep(0)
        round_trip_count = max(round_trip_count, started_count + 1)
        return await read_state(response_id)

    responses.read_state, responses.copies = read_remotely, {}
    assert len((await responses.add_turn(last_id, []))[1]) == 400
    assert round_trip_count <= 4


async def test_outage_is_no_missing_turn():
    last_id = await add_turns(responses := Responses(), 3)
    read_state, responses.copies = responses.read_state, {}

    async def read_only_the_latest(response_id):
        if response_id != last_id:
            raise RequestError(failures.ARCHIVE_UNAVAILABLE)
        return await read_state(response_id)

    responses.read_state = read_only_the_latest
    with pytest.raises(RequestError) as raised:
        await responses.add_turn(last_id, [])
    assert raised.value.failure is failures.ARCHIVE_UNAVAILABLE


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

    async def read_output(tenant, response_id, key):
        nonlocal running_count, max_running_count
        running_count += 1
        max_running_count = max(max_running_count, running_count)
        try:
            await asyncio.sleep(0.01)
        finally:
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

    async def read_output(tenant, response_id, key):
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

    async def read_output(tenant, response_id, key):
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


@expect_failure("K469: 32 concurrent reads of 60 ms serve about 30 turns in 0.5 s without copies")
async def test_burst_of_interactive_turns_from_a_distant_metro_is_accepted(http, service):
    responses, latest_id = Responses(), None
    for _ in range(8):
        latest_id, *_ = await responses.add_turn(latest_id, [build_question("a")])

    async def read_output(tenant, response_id, key):
        await asyncio.sleep(0.06)
        return await responses.read_state(response_id)

    async def read_expired_copy(tenant, response_id, copy, key):
        await asyncio.sleep(0.06)
        return b""

    async def send_request():
        body = {"model": MODEL, "input": "a", "previous_response_id": latest_id}
        async with http.post("/v1/responses", json=body) as reply:
            return reply.status

    service.read_output, service.read_conversation = read_output, read_expired_copy
    assert set(await asyncio.gather(*(send_request() for _ in range(96)))) == {200}


class RemoteResponses(Responses):
    """Counts the reads that follow one another, as a distant metro would show them."""

    round_trip_count = 0

    async def read_state(self, response_id):
        await self._count_round_trip()
        return await super().read_state(response_id)

    async def read_copy(self, response_id, root_id):
        await self._count_round_trip()
        return await super().read_copy(response_id, root_id)

    async def _count_round_trip(self):
        started_count = self.round_trip_count
        await asyncio.sleep(0)
        self.round_trip_count = max(self.round_trip_count, started_count + 1)


@pytest.mark.parametrize("turn_count", [1, 3, 9])
async def test_unrelated_conversations_are_accepted_and_read_in_few_round_trips(turn_count):
    """A request may refer to the items of many unrelated conversations."""
    responses, last_ids = RemoteResponses(), []
    for _ in range(CONVERSATION_COUNT):
        response_id = None
        for _ in range(turn_count):
            response_id, _ = await responses.add_turn(response_id, [build_question("a")])
        last_ids.append(response_id)
    responses.round_trip_count = 0
    references = [{"type": "item_reference", "id": f"msg_{each}_1_0"} for each in last_ids]
    assert (await responses.add_turn(None, references))[1] == last_ids
    assert responses.round_trip_count <= 3  # The latest response, its copy, and then the rest.


@expect_failure("K1621: a migrated snapshot does not name the turns that it has copied")
async def test_delete_of_a_migrated_turn_ends_the_chain_that_has_a_snapshot_of_it():
    responses = Responses()
    first_id, _ = await responses.add_turn(None, [build_question("deleted")])
    snapshot_id, _ = await responses.add_turn(
        None, [build_question("deleted"), build_question("b")]
    )
    turn = msgspec.json.decode(responses.outcomes[snapshot_id].conversation_state)
    state = msgspec.json.encode(turn | {"inherited_count": 1})
    responses.outcomes[snapshot_id] = replace(
        responses.outcomes[snapshot_id], conversation_state=state
    )
    del responses.outcomes[first_id]
    _, texts = await responses.add_turn(snapshot_id, [build_question("c")])
    assert "deleted" not in texts
