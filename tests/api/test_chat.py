"""Chat Completions on the wire, against a scripted service."""

import asyncio
import json

import openai
import pytest
from msgspec.structs import replace

from hearthline.journal.records import Mode
from hearthline.protocol.errors import RequestError
from hearthline.protocol.events import ChunkSanitizer
from hearthline.router import failures
from tests.support.api import (
    MESSAGES,
    MODEL,
    OPENAI_SAMPLING,
    REQUEST_ID,
    USAGE,
    build_chunk,
    parse_sse,
)

CHAT = "/v1/chat/completions"
REQUEST = {"model": MODEL, "messages": MESSAGES}
STREAMED_REQUEST = REQUEST | {"stream": True, "stream_options": {"include_usage": True}}


async def read_stream(http, query=None, request=STREAMED_REQUEST):
    if query is None:
        response = await http.post(CHAT, json=request)
    else:
        response = await http.get(f"{CHAT}/{REQUEST_ID}?stream=true&{query}")
    return parse_sse(await response.read())


async def test_acknowledgement_carries_the_id_and_the_deadline(http, service):
    headers = {"Hearthline-Deadline-Ms": "1500"}
    response = await http.post(CHAT, json=STREAMED_REQUEST, headers=headers)
    assert response.headers["x-request-id"] == REQUEST_ID
    assert response.headers["hearthline-deadline-ms"] == "1500"
    assert response.headers["Content-Type"] == "text/event-stream; charset=utf-8"
    assert service.submissions[0].mode is Mode.STREAMING


async def test_engine_gets_the_last_value_of_a_repeated_key_only(http, service):
    body = b'{"n":4,"top_k":1,%b' % json.dumps(REQUEST | {"n": 1, "top_k": 20}).encode()[1:]
    await http.post(CHAT, data=body)
    pairs = json.loads(service.submissions[0].prompt.body, object_pairs_hook=list)
    assert sorted(key for key, _ in pairs) == sorted(
        ["model", "messages", "cache_salt", *OPENAI_SAMPLING]
    )
    assert dict(pairs)["top_k"] == 20


async def test_first_chunk_has_no_logprobs_in_any_replay(http, service):
    logprobs = {"content": [{"token": "a", "logprob": -1.0}]}
    chunk = build_chunk({"content": "a"}, logprobs=logprobs)
    service.events[0] = ChunkSanitizer().sanitize_chunk(chunk, is_last=False)
    role, first, *rest = await read_stream(http)
    assert role["choices"] == [{"index": 0, "delta": {"role": "assistant"}, "finish_reason": None}]
    assert first["choices"][0]["delta"] == {"content": "a"}
    assert await read_stream(http, "attempt=1") == [role, first, *rest]
    assert await read_stream(http, "attempt=1&starting_after=0") == rest


async def test_logprobs_get_a_token_limit_that_fits_the_output_limit(http, service):
    request = REQUEST | {"logprobs": True, "max_tokens": 4000}
    assert (await http.post(CHAT, json=request)).status == 200
    response = await http.post(CHAT, json=request | {"top_logprobs": 20})
    assert (response.status, (await response.json())["error"]["param"]) == (400, "max_tokens")
    await http.post(CHAT, json=request | {"top_logprobs": 20, "max_tokens": None})
    assert 1000 < json.loads(service.submissions[-1].prompt.body)["max_tokens"] < 2000


async def test_chunks_are_numbered_and_usage_comes_last(http, service):
    service.attempt = 2
    *chunks, end = await read_stream(http)
    assert [chunk["hearthline"] for chunk in chunks] == [
        {"attempt": 2, "sequence": sequence} for sequence in range(4)
    ]
    assert {(chunk["id"], chunk["model"]) for chunk in chunks} == {(REQUEST_ID, MODEL)}
    assert (chunks[-1]["choices"], chunks[-1]["usage"], end) == ([], USAGE, "[DONE]")


async def test_no_usage_chunk_without_include_usage(http):
    *chunks, _ = await read_stream(http, request=REQUEST | {"stream": True})
    assert all(chunk["choices"] and "usage" not in chunk for chunk in chunks)


async def test_resume_at_every_position_gives_the_rest_of_the_original(http):
    original = await read_stream(http)
    for sequence in range(-1, len(original) - 1):
        resumed = await read_stream(http, f"attempt=1&starting_after={sequence}")
        assert resumed == original[sequence + 1 :]


async def test_text_cannot_forge_or_split_a_frame(http, service):
    text = '✅\u2028\u2029\x85\r\n\ndata: [DONE]\n\n%d"\\'
    service.events[1] = text
    chunks = await read_stream(http)
    assert len(chunks) == 5
    assert chunks[1]["choices"][0]["delta"]["content"] == text


async def test_abandoned_attempt_makes_the_sdk_raise(sdk, service):
    service.interruption = RequestError(failures.describe_abandonment(REQUEST_ID, 1, 2))
    stream = await sdk.chat.completions.create(**REQUEST, stream=True)
    with pytest.raises(openai.APIError) as raised:
        async for chunk in stream:
            assert chunk.choices[0].finish_reason is None
    expected = {"code": "attempt_abandoned", "request_id": REQUEST_ID, "next_attempt": 2}
    assert raised.value.body.items() >= expected.items()


@pytest.mark.parametrize(
    ("ending", "code"),
    [
        ({"failure": failures.NO_CAPACITY}, "no_capacity"),
        ({"interruption": RequestError(failures.JOURNAL_UNAVAILABLE)}, "journal_unavailable"),
        ({"interruption": KeyError("bug")}, "internal_error"),
    ],
)
async def test_unfinished_stream_ends_with_an_error_event(http, service, ending, code):
    vars(service).update(ending)
    body = await (await http.post(CHAT, json=STREAMED_REQUEST)).read()
    assert b"\n\nevent: error\ndata: " in body
    error = parse_sse(body)[-1]["error"]
    assert (error["code"], error["request_id"], error["attempt"]) == (code, REQUEST_ID, 1)


async def test_busy_reply_has_a_retry_delay_and_no_id(http, service):
    service.refusal = replace(failures.FLEET_BUSY, retry_after_ms=640)
    response = await http.post(CHAT, json=STREAMED_REQUEST)
    assert (response.status, (await response.json())["error"]["code"]) == (429, "fleet_busy")
    assert response.headers["retry-after-ms"] == "640"
    assert response.headers["x-should-retry"] == "true"
    assert "x-request-id" not in response.headers


@pytest.mark.parametrize("headers", [{}, {"Idempotency-Key": "k"}])
@pytest.mark.parametrize("field", ["refusal", "header_refusal"])
async def test_busy_reply_does_not_deny_an_earlier_call_with_its_key(http, service, field, headers):
    setattr(service, field, failures.FLEET_BUSY)
    response = await http.post(CHAT, json=REQUEST, headers=headers)
    error = (await response.json())["error"]
    assert (response.status, error["code"]) == (429, "fleet_busy")
    assert ("may be running" in error["message"]) is bool(headers)


async def test_sdk_does_not_resubmit_after_a_stored_503(sdk, service):
    service.failure = failures.NO_CAPACITY
    with pytest.raises(openai.InternalServerError) as raised:
        await sdk.with_options(max_retries=2).chat.completions.create(**REQUEST)
    assert raised.value.request_id == REQUEST_ID
    assert len(service.submissions) == 1


@pytest.mark.parametrize(
    ("headers", "should_retry"), [({}, "false"), ({"Idempotency-Key": "k"}, "true")]
)
async def test_interrupted_call_is_retried_only_with_a_key(http, service, headers, should_retry):
    service.interruption = RequestError(failures.DRAINING)
    response = await http.post(CHAT, json=REQUEST, headers=headers)
    assert response.headers["x-should-retry"] == should_retry
    assert response.headers["x-request-id"] == REQUEST_ID


async def test_body_hash_ignores_key_order_but_not_values(http, service):
    for request in (REQUEST, dict(reversed(REQUEST.items())), REQUEST | {"seed": 1}):
        await http.post(CHAT, json=request, headers={"Idempotency-Key": "k"})
    first, reordered, changed = (submission.body_hash for submission in service.submissions)
    assert first == reordered != changed


async def test_readiness_follows_the_service_and_liveness_does_not(http, service):
    assert (await http.get("/readyz")).status == 200
    service.is_ready = False
    assert (await http.get("/readyz")).status == 503
    assert (await http.get("/healthz")).status == 200


async def test_stream_spawns_no_task_besides_its_handler(http):
    await read_stream(http)
    names, loop = [], asyncio.get_running_loop()

    def create_task(loop, coroutine, **options):
        names.append(coroutine.__qualname__)
        return asyncio.Task(coroutine, loop=loop, **options)

    loop.set_task_factory(create_task)
    try:
        assert (await read_stream(http))[-1] == "[DONE]"
    finally:
        loop.set_task_factory(None)
    assert [name for name in names if "ClientRequest" not in name] == ["Application.serve_request"]
