"""Only text that was written to the client is reported as delivered."""

import asyncio
import contextlib
import json
import time
from http.client import HTTPConnection

import pytest

from hearthline.journal.records import Receipt
from hearthline.protocol.errors import RequestError
from hearthline.router import failures
from hearthline.router.api.calls import Call
from hearthline.router.requests.readers import write_new_events
from tests.support.api import (
    API_KEY,
    MODEL,
    REQUEST_ID,
    build_chunk,
    build_text_events,
    parse_sse,
)
from tests.support.api_calls import CHAT, REQUEST, UnbilledService, wait_for_handlers

RESPONSES = "/v1/responses"
TOKENS_PER_EVENT = 3


@pytest.fixture
def service(request):
    return getattr(request, "param", UnbilledService)()


@pytest.mark.parametrize(
    ("method", "path", "is_delivery"),
    [
        ("GET", f"{CHAT}/{REQUEST_ID}", True),
        ("GET", f"{CHAT}/{REQUEST_ID}?stream=true", True),
        ("POST", f"{CHAT}/{REQUEST_ID}/cancel", False),
        ("POST", f"/v1/responses/{REQUEST_ID}/cancel", True),
    ],
)
async def test_reply_is_a_delivery_if_it_has_the_text(
    http, api_server, service, method, path, is_delivery
):
    await (await http.post(CHAT, json=REQUEST)).read()
    body = await (await http.request(method, path)).read()
    await wait_for_handlers(api_server)
    assert (b"Hel" in body) == is_delivery
    assert [receipt.is_complete for receipt in service.receipts] == [True] * (1 + is_delivery)


async def test_fetch_that_gets_429_is_no_delivery(http, api_server, service, monkeypatch):
    def refuse_outcome(connection, byte_count):
        raise RequestError(failures.RATE_LIMITED)

    await (await http.post(CHAT, json=REQUEST)).read()
    monkeypatch.setattr(Call, "hold_outcome", refuse_outcome)
    assert (await http.get(f"{CHAT}/{REQUEST_ID}")).status == 429
    await wait_for_handlers(api_server)
    assert len(service.receipts) == 1


@pytest.mark.parametrize("is_streaming", [False, True])
async def test_call_that_the_router_breaks_has_no_receipt(http, api_server, service, is_streaming):
    service.interruption = RequestError(failures.JOURNAL_UNAVAILABLE)
    body = await (await http.post(CHAT, json=REQUEST | {"stream": is_streaming})).read()
    await wait_for_handlers(api_server)
    assert (b"journal_unavailable" in body, service.receipts) == (True, [])


async def test_stream_that_a_delete_ends_has_a_partial_receipt(http, api_server, service):
    service.interruption = RequestError(failures.DELETED)
    body = await (await http.post(CHAT, json=REQUEST | {"stream": True})).read()
    await wait_for_handlers(api_server)
    assert b"request_deleted" in body
    assert service.receipts == [Receipt(attempt=1, token_count=2)]


async def test_stream_that_its_client_closes_has_a_partial_receipt(http, service):
    service.is_finished.clear()
    response = await http.post(CHAT, json=REQUEST | {"stream": True})
    await service.is_waiting.wait()
    response.close()
    async with asyncio.timeout(20):
        while not service.receipts:
            await asyncio.sleep(0.01)
    assert service.receipts == [Receipt(attempt=1, token_count=2)]


class CountingService(UnbilledService):
    """Relays each event as the node reports it, with `TOKENS_PER_EVENT` tokens."""

    async def follow(self, tenant, request_id, cursor, sink, key=None):
        for event_count in range(1, len(self.events)):
            cursor.token_count = TOKENS_PER_EVENT * event_count
            write_new_events(cursor, sink, self.attempt, self.events[:event_count])
        return await self.fetch(tenant, request_id)


class FinishedService(UnbilledService):
    async def follow(self, tenant, request_id, cursor, sink, key=None):
        return await self.fetch(tenant, request_id)


def build_call_events(index, name, fragment_count):
    first = {"index": index, "id": name, "function": {"name": name, "arguments": "{"}}
    fragment = {"index": index, "function": {"arguments": " "}}
    calls = [first, *[fragment] * (fragment_count - 1)]
    return [build_chunk({"tool_calls": [call]}) for call in calls]


async def wait_for_receipt(service):
    async with asyncio.timeout(20):
        while not service.receipts:
            await asyncio.sleep(0.01)
    return service.receipts[0]


@pytest.mark.parametrize("service", [CountingService], indirect=True)
@pytest.mark.parametrize("is_cancelled", [False, True])
@pytest.mark.parametrize(
    ("path", "first_name", "written_event_count"),
    [(RESPONSES, "function", 5), (RESPONSES, "custom", 2), (CHAT, "function", 45)],
)
async def test_receipt_omits_tool_calls_that_the_renderer_holds(
    http, service, is_cancelled, path, first_name, written_event_count
):
    *text_events, last_event = build_text_events("Hel", "lo")
    calls = build_call_events(0, first_name, 3) + build_call_events(1, "function", 40)
    service.events = [*text_events, *calls, last_event]
    tools = [{"type": name, "name": name} for name in ("function", "custom")]
    request = REQUEST if path == CHAT else {"model": MODEL, "input": "Hello", "tools": tools}
    service.is_finished.clear()
    response = await http.post(path, json=request | {"stream": True})
    await service.is_waiting.wait()
    if is_cancelled:
        service.failure = failures.CANCELLED
        service.is_finished.set()
        await response.read()
    response.close()
    assert (await wait_for_receipt(service)).token_count == TOKENS_PER_EVENT * written_event_count


@pytest.mark.parametrize("service", [FinishedService], indirect=True)
@pytest.mark.parametrize("path", [CHAT, RESPONSES])
@pytest.mark.parametrize(("text", "token_count"), [("one two ", 2), ("委员会星期一开会", 2)])
@pytest.mark.parametrize("starting_after", [-1, 50_000])
async def test_closed_stream_of_a_finished_outcome_has_a_receipt_for_its_text(
    http, service, path, text, token_count, starting_after
):
    """The stream has over 40 MB, so no socket accepts all of it."""
    await (await http.post(CHAT, json=REQUEST | {"stream": True})).read()
    await wait_for_receipt(service)
    service.events, service.receipts = build_text_events(*[text] * 250_000), []
    query = f"stream=true&attempt=1&starting_after={starting_after}"
    response = await http.get(f"{path}/{REQUEST_ID}?{query}")
    received_count = (await response.content.readexactly(500_000)).count(text.encode())
    response.close()
    receipt = await wait_for_receipt(service)
    assert received_count > 1000 and not receipt.is_complete
    assert starting_after + received_count - 10 <= receipt.token_count / token_count < 250_000


async def test_events_that_follow_a_close_during_a_stall_are_not_in_the_receipt(port, service):
    service.is_finished.clear()
    body = json.dumps(REQUEST | {"stream": True})
    headers = {"Authorization": f"Bearer {API_KEY}", "Content-Type": "application/json"}
    with contextlib.closing(HTTPConnection("127.0.0.1", port)) as connection:
        connection.request("POST", CHAT, body, headers)
        await service.is_waiting.wait()
        assert b'"lo"' in connection.sock.recv(1 << 16)
    time.sleep(0.05)  # The loop must not read the close.
    service.sinks[0].write_events(1, 2, ["buffered"] * 50)
    assert await wait_for_receipt(service) == Receipt(attempt=1, token_count=2)


def build_call(arguments):
    function = {"name": "patch", "arguments": arguments}
    return build_chunk({"tool_calls": [{"index": 0, "id": "call_1", "function": function}]})


async def test_stream_continues_with_the_next_attempt_after_a_held_back_call(http, service):
    """A move does not fail a stream whose events have all been held back."""
    service.events = [build_call('{"input":"second"}'), build_chunk({}, "tool_calls")]
    service.attempt, follow = 2, service.follow

    async def abandon_first_attempt(tenant, request_id, cursor, sink):
        service.follow = follow
        write_new_events(cursor, sink, 1, [build_call('{"input":"first')])
        raise RequestError(failures.describe_abandonment(REQUEST_ID, 1, 2))

    service.follow = abandon_first_attempt
    tools = [{"type": "custom", "name": "patch"}]
    request = {"model": MODEL, "input": "Hi", "tools": tools, "stream": True}
    events = parse_sse(await (await http.post("/v1/responses", json=request)).read())
    assert events[-1].get("type") == "response.completed"
    assert [item["input"] for item in events[-1]["response"]["output"]] == ["second"]
    assert [event["sequence_number"] for event in events] == list(range(len(events)))
