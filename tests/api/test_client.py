"""The retry decisions of `hearthline.client`, against a server with scripted replies."""

import asyncio
import json

import httpx2
import openai
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from msgspec.structs import replace

from hearthline.client import Client, Reconnect, Restart, ResumingHttpClient
from hearthline.router import failures
from hearthline.router.api.errors import build_error_headers, render_error
from tests.support.api import API_KEY, MESSAGES, MODEL, REQUEST_ID, build_chunk_fields
from tests.support.api_calls import BASE_URLS

BUSY = replace(failures.FLEET_BUSY, retry_after_ms=1)
ABANDONED = failures.describe_abandonment(REQUEST_ID, 1, 2)


def create_error_response(failure):
    body, headers = {"error": render_error(failure)}, build_error_headers(failure)
    return web.json_response(body, status=failure.status, headers=headers)


def build_frame(attempt, sequence, finish_reason=None):
    fields = build_chunk_fields({"content": f"{attempt}.{sequence}"}, finish_reason)
    return {"id": REQUEST_ID, **fields, "hearthline": {"attempt": attempt, "sequence": sequence}}


def build_stream_response(*frames):
    text = "".join(f"data: {json.dumps(frame)}\n\n" for frame in frames)
    headers = {"x-request-id": REQUEST_ID}
    return web.Response(text=text, content_type="text/event-stream", headers=headers)


async def run_client(responses, requests, parameters=(), **options):
    """Return the events of one stream, with each chunk as its text. Fills `requests`."""
    remaining = iter(responses)

    async def handle_request(request):
        requests.append(request)
        return next(remaining)

    def read_events(base_urls):
        with Client(base_urls, API_KEY, **options) as client:
            return [
                event if isinstance(event, Restart | Reconnect) else event.choices[0].delta.content
                for event in client.stream_chat(model=MODEL, messages=MESSAGES, **dict(parameters))
            ]

    async with RawTestServer(handle_request) as server:
        base_urls = [str(server.make_url(f"/{name}/v1")) for name in ("first", "second")]
        return await asyncio.to_thread(read_events, base_urls)


async def test_refused_call_is_repeated_on_the_next_router_with_the_same_key():
    responses = [
        create_error_response(failures.DRAINING),
        web.Response(status=502, text="from a load balancer"),
        build_stream_response(build_frame(1, 0, "stop")),
    ]
    requests = []
    assert await run_client(responses, requests) == ["1.0"]
    assert [request.url.parts[1] for request in requests] == ["first", "second", "first"]
    assert len({request.headers["Idempotency-Key"] for request in requests}) == 1


@pytest.mark.parametrize("status", [408, 409, 429])
async def test_retry_by_the_sdk_keeps_the_key(status):
    responses = [
        web.Response(status=502, text="the first try may have been accepted"),
        web.Response(status=status, text="from a load balancer", headers={"retry-after-ms": "1"}),
        build_stream_response(build_frame(1, 0, "stop")),
    ]
    requests = []
    assert await run_client(responses, requests) == ["1.0"]
    assert len({request.headers["Idempotency-Key"] for request in requests}) == 1


async def test_clean_end_without_a_finish_reason_is_resumed():
    responses = [
        build_stream_response(build_frame(3, 0)),
        build_stream_response(build_frame(3, 1, "stop")),
    ]
    requests = []
    first, reconnect, second = await run_client(responses, requests)
    assert (first, type(reconnect), second) == ("3.0", Reconnect, "3.1")
    assert requests[1].query == {"stream": "true", "attempt": "3", "starting_after": "0"}


@pytest.mark.parametrize(
    ("seen_frames", "expected"),
    [([], ["2.0"]), ([build_frame(1, 0)], ["1.0", Restart(REQUEST_ID, 2), "2.0"])],
    ids=["no-output", "output"],
)
async def test_restart_is_reported_only_after_output(seen_frames, expected):
    responses = [
        build_stream_response(*seen_frames, {"error": render_error(ABANDONED)}),
        build_stream_response(build_frame(2, 0, "stop")),
    ]
    requests = []
    assert await run_client(responses, requests) == expected
    assert requests[1].query == {"stream": "true", "attempt": "2", "starting_after": "-1"}


@pytest.mark.parametrize(
    ("failure", "request_count"),
    [(BUSY, 3), (failures.NO_CAPACITY, 1), (failures.INVALID_API_KEY, 1)],
    ids=["busy", "final-503", "wrong-key"],
)
async def test_error_is_raised_after_a_bounded_number_of_calls(failure, request_count):
    requests = []
    with pytest.raises(openai.APIStatusError) as raised:
        await run_client(iter(lambda: create_error_response(failure), None), requests)
    assert (raised.value.code, len(requests)) == (failure.code, request_count)


async def test_transient_error_is_raised_after_the_recovery_timeout():
    responses = iter(lambda: create_error_response(failures.JOURNAL_UNAVAILABLE), None)
    requests = []
    with pytest.raises(openai.InternalServerError):
        await run_client(responses, requests, recovery_timeout_s=0.2)
    assert len(requests) > 1


@pytest.mark.parametrize("base_urls", [[], "http://127.0.0.1/v1"])
def test_base_urls_must_be_a_list(base_urls):
    with pytest.raises(ValueError, match="base_urls"):
        Client(base_urls, API_KEY)


async def test_restart_keeps_the_extra_headers_and_query():
    responses = [
        build_stream_response(build_frame(1, 0), {"error": render_error(ABANDONED)}),
        build_stream_response(build_frame(2, 0, "stop")),
    ]
    parameters = {"extra_headers": {"Authorization": "Bearer other"}, "extra_query": {"a": "b"}}
    requests = []
    events = await run_client(responses, requests, parameters | {"timeout": 30})
    assert events == ["1.0", Restart(REQUEST_ID, 2), "2.0"]
    assert (requests[1].headers["Authorization"], requests[1].query["a"]) == ("Bearer other", "b")


def test_call_leaves_a_router_that_never_receives_its_body():
    """The Python client beside a router that answers only its probes."""
    silent_posts = []

    def handle_request(request):
        if (request.method, request.url.port) != ("POST", 1):
            return httpx2.Response(200, json={})
        silent_posts.append(request)
        assert len(silent_posts) <= 5
        raise httpx2.ReadTimeout("no response")

    with ResumingHttpClient(BASE_URLS, transport=httpx2.MockTransport(handle_request)) as client:
        assert client.post(f"{BASE_URLS[0]}/responses", json={}).status_code == 200
        assert client.get(f"{BASE_URLS[0]}/models").url.port == 1
