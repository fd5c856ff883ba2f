"""The resuming HTTP clients, on the real API with a scripted service and a faulty connection."""

import asyncio
import contextlib
import random
from types import SimpleNamespace

import httpx2
import openai
import pytest

from hearthline.client import AsyncResumingHttpClient, ResumingHttpClient, calls
from hearthline.protocol.errors import RequestError
from hearthline.router import failures
from tests.support.api import API_KEY, MESSAGES, MODEL, REQUEST_ID, build_chunk, build_text_events
from tests.support.api_calls import BASE_URLS

HEADERS = {"Authorization": f"Bearer {API_KEY}"}
BODIES = {
    "chat/completions": {"messages": MESSAGES, "stream_options": {"include_usage": True}},
    "responses": {"input": "Hello"},
}


@pytest.fixture(autouse=True)
def short_backoff(monkeypatch):
    monkeypatch.setattr(calls, "MAX_RETRY_DELAY_S", 0.001)


class CutStream(httpx2.SyncByteStream, httpx2.AsyncByteStream):
    """Delivers `body` in random pieces, and often ends early, with or without an error."""

    def __init__(self, body, rng):
        self._body, self._rng = body, rng

    def __iter__(self):
        rng, body = self._rng, self._body
        end = rng.choice([len(body), *rng.choices(range(len(body) + 1), k=3)])
        middle = rng.randint(0, end)
        yield from (body[:middle], body[middle:end])
        if rng.random() < 0.5:
            raise httpx2.ReadError("connection reset")

    async def __aiter__(self):
        for data in self:
            yield data


@pytest.mark.parametrize("is_async", [False, True])
@pytest.mark.parametrize("path", BODIES)
async def test_stream_that_is_cut_anywhere_equals_the_whole_one(port, service, path, is_async):
    first = build_chunk({"role": "assistant", "content": "é"}, logprobs={"content": []})
    first = type(first)(first.json.replace(b": ", b":"))
    service.events = [first, *build_text_events("data: ", "\n\n", "😀")]
    url, rng = f"http://127.0.0.1:{port}/v1/{path}", random.Random(1)
    options = {"json": {"model": MODEL, "stream": True, **BODIES[path]}, "headers": HEADERS}
    loop = asyncio.get_running_loop()
    async with httpx2.AsyncClient() as plain:

        async def relay_request(request):
            response = await plain.send(request)
            stream = CutStream(response.content, rng)
            return httpx2.Response(200, headers=response.headers, stream=stream)

        def relay_from_thread(request):
            return asyncio.run_coroutine_threadsafe(relay_request(request), loop).result()

        expected = (await plain.post(url, **options)).content
        async_client = AsyncResumingHttpClient(transport=httpx2.MockTransport(relay_request))
        sync_client = ResumingHttpClient(transport=httpx2.MockTransport(relay_from_thread))
        for _ in range(40):
            if is_async:
                response = await async_client.post(url, **options)
            else:
                response = await asyncio.to_thread(sync_client.post, url, **options)
            assert response.content in (expected, expected.removesuffix(b"data: [DONE]\n\n"))
    assert len(service.submissions) == 41


async def test_restart_after_output_is_an_error_for_the_end_user(sdk, service):
    service.interruption = RequestError(failures.describe_abandonment(REQUEST_ID, 1, 2))
    async with sdk.with_options(http_client=AsyncResumingHttpClient()) as client:
        stream = await client.chat.completions.create(model=MODEL, messages=MESSAGES, stream=True)
        with pytest.raises(openai.APIError, match="This answer is incomplete") as raised:
            async for _ in stream:
                pass
    assert (raised.value.code, len(service.sinks)) == ("attempt_abandoned", 1)


def call_mock(replies, expected_error, base_url=BASE_URLS[0], **options):
    """Return the requests that one call makes, with the SDK's default retries."""
    requests = []

    def handle_request(request):
        reply = replies[min(len(requests), len(replies) - 1)]
        requests.append(request)
        if isinstance(reply, Exception):
            raise reply
        error = {"is_transient": reply != 400}
        return httpx2.Response(reply, json={"error": error}, headers={"retry-after-ms": "1"})

    transport = httpx2.MockTransport(handle_request)
    http_client = ResumingHttpClient(BASE_URLS, recovery_timeout_s=0.2, transport=transport)
    sdk = openai.OpenAI(base_url=base_url, api_key=API_KEY, http_client=http_client, **options)
    with sdk, pytest.raises(expected_error):
        sdk.chat.completions.create(model=MODEL, messages=MESSAGES)
    return requests


@pytest.mark.parametrize(
    ("last_reply", "expected_error"),
    [
        (httpx2.ConnectError("refused"), openai.APIConnectionError),
        (503, openai.InternalServerError),
        (429, openai.RateLimitError),
    ],
)
def test_call_that_may_be_accepted_never_gets_a_second_key(last_reply, expected_error):
    requests = call_mock([httpx2.ReadError("reset"), last_reply], expected_error)
    assert len({request.headers["Idempotency-Key"] for request in requests}) == 1
    assert [request.headers["Host"] for request in requests[:2]] == ["127.0.0.1:1", "127.0.0.1:2"]


def test_callers_timeout_and_max_retries_apply():
    timeout = httpx2.ReadTimeout("timed out")
    assert len(call_mock([timeout], openai.APITimeoutError, timeout=5)) == 1
    assert len(call_mock([429], openai.RateLimitError, max_retries=4)) == 5


def test_call_to_an_unlisted_server_is_never_sent_to_a_router():
    requests = call_mock([503, 400], openai.BadRequestError, base_url="http://127.0.0.1:3/v1")
    assert [request.url.port for request in requests] == [3, 3]


async def test_resume_after_the_last_event_is_an_empty_stream(port, sdk):
    stream = await sdk.responses.create(model=MODEL, input="Hello", stream=True)
    last_number = [event.sequence_number async for event in stream][-1]
    http_client = AsyncResumingHttpClient(recovery_timeout_s=0.05)
    async with sdk.with_options(http_client=http_client) as client:
        rest = await client.responses.retrieve(REQUEST_ID, stream=True, starting_after=last_number)
        assert [event async for event in rest] == []


def test_equal_calls_get_different_keys():
    keys = []

    def handle_request(request):
        keys.append(request.headers["Idempotency-Key"])
        return httpx2.Response(200, json={})

    http_client = ResumingHttpClient(transport=httpx2.MockTransport(handle_request))
    with openai.OpenAI(base_url=BASE_URLS[0], api_key=API_KEY, http_client=http_client) as client:
        for _ in range(2):
            client.chat.completions.create(model=MODEL, messages=MESSAGES)
    assert len(set(keys)) == 2


def test_max_retries_applies_to_busy_replies_after_a_broken_connection():
    keys = []

    def handle_request(request):
        keys.append(request.headers["Idempotency-Key"])
        if len(keys) == 1:
            raise httpx2.ReadError("connection reset")
        body = {"error": {"is_transient": True}}
        return httpx2.Response(429, json=body, headers={"retry-after-ms": "1"})

    http_client = ResumingHttpClient(transport=httpx2.MockTransport(handle_request))
    options = {"api_key": API_KEY, "http_client": http_client, "max_retries": 6}
    with (
        openai.OpenAI(base_url=BASE_URLS[0], **options) as client,
        pytest.raises(openai.RateLimitError),
    ):
        client.chat.completions.create(model=MODEL, messages=MESSAGES)
    assert keys == keys[:1] * 8


def test_silence_is_retried_after_an_early_failure_and_70_s_of_keep_alives(monkeypatch):
    now, delay_s = 0.0, None
    monkeypatch.setattr(calls, "time", SimpleNamespace(monotonic=lambda: now))
    request = httpx2.Request("POST", "http://router/v1/chat/completions", json={"stream": True})
    call = calls.Routers([], 60).create_call(request)
    call.check_exception(httpx2.ConnectError("connection refused"))
    call.build_request()
    headers = {"content-type": "text/event-stream", "x-request-id": "req_1"}
    call.accept_stream(httpx2.Response(200, headers=headers))
    for _ in range(7):
        now += 10
        call.filter_frame(*call.split_frames(b": keep-alive\n\n"))
    now += 15
    with contextlib.suppress(openai.APITimeoutError):
        delay_s = call.check_exception(httpx2.ReadTimeout("no data for 15 s"))
    assert delay_s is not None


@pytest.mark.parametrize(("answered_at_s", "expected_id"), [(300, "req_1"), (None, None)])
def test_call_without_a_stream_outlasts_silence_only_while_a_router_answers(
    monkeypatch, answered_at_s, expected_id
):
    now, posts = 0.0, []
    monkeypatch.setattr(calls, "time", SimpleNamespace(monotonic=lambda: now))

    def handle_request(request):
        nonlocal now
        if request.method == "POST":
            posts.append(request)
        if answered_at_s and (request.method == "GET" or now >= answered_at_s):
            return httpx2.Response(200, json={"id": "req_1"})
        now += request.extensions["timeout"]["read"]
        raise httpx2.ReadTimeout("timed out")

    http_client = ResumingHttpClient(BASE_URLS, transport=httpx2.MockTransport(handle_request))
    completion_id = None
    with (
        openai.OpenAI(base_url=BASE_URLS[0], api_key=API_KEY, http_client=http_client) as client,
        contextlib.suppress(openai.APITimeoutError),
    ):
        completion_id = client.chat.completions.create(model=MODEL, messages=MESSAGES).id
    assert (completion_id, now) == (expected_id, answered_at_s or 77)
    assert len({request.headers["Idempotency-Key"] for request in posts}) == 1


@pytest.mark.parametrize("method", ["GET", "DELETE"])
def test_model_list_and_delete_succeed_after_a_lost_reply(method):
    def handle_request(request):
        if request.url.port == 1:
            raise httpx2.ReadError("connection reset")
        if method == "GET":
            return httpx2.Response(200, json={"data": [{"id": MODEL}]})
        return httpx2.Response(410, json={"error": {"code": "request_deleted"}})

    http_client = ResumingHttpClient(BASE_URLS, transport=httpx2.MockTransport(handle_request))
    with openai.OpenAI(base_url=BASE_URLS[0], api_key=API_KEY, http_client=http_client) as client:
        if method == "GET":
            assert [model.id for model in client.models.list()] == [MODEL]
        else:
            assert client.chat.completions.delete(REQUEST_ID).deleted
            with pytest.raises(openai.APIStatusError):
                client.chat.completions.delete(REQUEST_ID)


def test_abandonment_names_no_cause_that_the_router_does_not_know():
    assert "offline" not in failures.describe_abandonment(REQUEST_ID, 1, 2).message


@pytest.mark.parametrize(
    ("probe_status", "expected_calls"),
    [
        (200, [("POST", 1), ("GET", 1), ("POST", 1)]),
        (503, [("POST", 1), ("GET", 1), ("POST", 2)]),
        (None, [("POST", 1), ("GET", 1), ("GET", 2), ("POST", 2)]),
    ],
)
def test_long_call_leaves_its_router_only_if_the_probe_fails(probe_status, expected_calls):
    received_calls = []

    def handle_request(request):
        received_calls.append((request.method, request.url.port))
        status = probe_status if received_calls[-1] == ("GET", 1) else 200
        if len(received_calls) == 1 or status is None:
            raise httpx2.ReadTimeout("no response")
        return httpx2.Response(status, json={})

    with ResumingHttpClient(BASE_URLS, transport=httpx2.MockTransport(handle_request)) as client:
        assert client.post(f"{BASE_URLS[0]}/responses", json={}).status_code == 200
    assert received_calls == expected_calls


def create_sdk_with_failing_router(error):
    """Return an SDK whose own router raises `error`, and the requests of both routers."""
    requests = []

    def handle_request(request):
        requests.append(request)
        request.read()
        if str(request.url).startswith(BASE_URLS[0]):
            raise error
        return httpx2.Response(200, json={"data": []})

    http_client = ResumingHttpClient(BASE_URLS, transport=httpx2.MockTransport(handle_request))
    options = {"api_key": API_KEY, "http_client": http_client, "max_retries": 0}
    return openai.OpenAI(base_url=BASE_URLS[0], **options), requests


BATCH_FIELDS = {"input_file_id": "f", "endpoint": "/v1/responses", "completion_window": "24h"}
KEYED_CALLS = [
    lambda sdk: sdk.conversations.items.create("conv_a", items=MESSAGES),
    lambda sdk: sdk.batches.create(**BATCH_FIELDS),
]
UNREPEATABLE_CALLS = [
    lambda sdk: sdk.conversations.create(items=MESSAGES),
    lambda sdk: sdk.files.create(file=("a.jsonl", b"{}"), purpose="batch"),
]
OTHER_CALLS = [
    lambda sdk: sdk.conversations.items.list("conv_a", limit=3),
    lambda sdk: sdk.conversations.delete("conv_a"),
    lambda sdk: sdk.responses.input_tokens.count(model=MODEL, input="a"),
    lambda sdk: sdk.files.content("f"),
    lambda sdk: sdk.batches.cancel("b"),
]


@pytest.mark.parametrize("make_call", [*KEYED_CALLS, *UNREPEATABLE_CALLS, *OTHER_CALLS])
def test_every_route_changes_to_the_next_router(make_call):
    sdk, requests = create_sdk_with_failing_router(httpx2.ConnectError("refused"))
    make_call(sdk)
    first, second = requests
    assert str(second.url) == str(first.url).replace(*BASE_URLS[:2])
    assert (second.content, second.headers["Host"]) == (first.content, second.url.netloc.decode())


@pytest.mark.parametrize("make_call", KEYED_CALLS)
def test_creation_is_repeated_with_its_key_after_a_lost_reply(make_call):
    sdk, requests = create_sdk_with_failing_router(httpx2.ReadError("reset"))
    make_call(sdk)
    make_call(sdk)
    first, repeat, other = (each.headers["Idempotency-Key"] for each in requests)
    assert first == repeat != other


@pytest.mark.parametrize("make_call", UNREPEATABLE_CALLS)
def test_creation_without_a_key_is_left_to_the_sdk_after_a_lost_reply(make_call):
    sdk, requests = create_sdk_with_failing_router(httpx2.ReadError("reset"))
    with pytest.raises(openai.APIConnectionError):
        make_call(sdk)
    make_call(sdk)
    assert len(requests) == 2
