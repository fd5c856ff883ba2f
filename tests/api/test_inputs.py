"""Bad input gets a JSON error that names the cause, before anything is submitted."""

import asyncio
import gzip
import json
import random
from types import SimpleNamespace

import httptools
import pytest

from hearthline.router.api import connection
from hearthline.router.api.inputs import MAX_BODY_BYTES
from hearthline.router.api.messages import RequestHead
from tests.support.api import API_KEY, MESSAGES, MODEL

CHAT = "/v1/chat/completions"
REQUEST = {"model": MODEL, "messages": MESSAGES}
USED_NAMES = (b"authorization", b"content-length", b"transfer-encoding", b"idempotency-key")
NAMES = (*USED_NAMES, b"x-content-length", b"content-length-2", b"accept")
VALUES = (b"5", b"chunked", b"", b"content-length: 7", b"Bearer \xff a ")
INSERTIONS = (b"\r\n", b"\r\n ", b"\n", b"\r", b" ", b"\t", b":", b"\0", b"\x0c")


async def read_error(response, status):
    assert response.status == status
    assert "x-request-id" not in response.headers
    error = (await response.json())["error"]
    assert "request_id" not in error
    return error


def build_body(byte_count):
    return json.dumps(REQUEST).encode().ljust(byte_count)


@pytest.mark.parametrize(
    "body",
    [b"", b"{", b"[]", b"null", b'{"a":"\xff"}', b'{"a":"\0\\ud800"}', b'{"a":' + b"[" * 100_000],
    ids=["empty", "cut", "array", "null", "not-utf8", "nul", "deep"],
)
async def test_malformed_json_is_a_400(http, body):
    error = await read_error(await http.post(CHAT, data=body), 400)
    assert error["code"] == "invalid_json"


@pytest.mark.parametrize(
    ("fields", "param"),
    [
        ({"model": 3}, "model"),
        ({"messages": []}, "messages"),
        ({"messages": MESSAGES * 4097}, "messages"),
        ({"messages": "Hello"}, "messages"),
        ({"messages": [{"content": "Hello"}]}, "messages[0].role"),
        ({"messages": [*MESSAGES, {"role": "user"}]}, "messages[1].content"),
        ({"messages": [{"role": "user", "content": 1}]}, "messages[0].content"),
        (
            {"messages": [{"role": "user", "content": [{"type": "text", "text": 1}]}]},
            "messages[0].content[0].text",
        ),
        ({"stream": "yes"}, "stream"),
        ({"stream_options": {"include_usage": 1}}, "stream_options.include_usage"),
        ({"max_tokens": 0}, "max_tokens"),
        ({"n": 2}, "n"),
        ({"top_kk": 2}, "top_kk"),
        ({"service_tier": "gold"}, "service_tier"),
    ],
)
async def test_invalid_field_is_named(http, service, fields, param):
    error = await read_error(await http.post(CHAT, json=REQUEST | fields), 400)
    assert error["param"] == param
    assert param in error["message"]
    assert not service.submissions


async def test_missing_field_is_named(http):
    error = await read_error(await http.post(CHAT, json={"messages": MESSAGES}), 400)
    assert error["param"] == "model"


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("Hearthline-Deadline-Ms", "soon"),
        ("Hearthline-Deadline-Ms", "0"),
        ("Hearthline-Deadline-Ms", "600001"),
        ("Idempotency-Key", ""),
        ("Idempotency-Key", "k" * 256),
        ("Idempotency-Key", "clé"),
    ],
)
async def test_invalid_header_is_named(http, name, value):
    error = await read_error(await http.post(CHAT, json=REQUEST, headers={name: value}), 400)
    assert error["param"] == name


@pytest.mark.parametrize(
    "query", ["wait=-1", "wait=nan", "wait=601", "attempt=0", "starting_after=x", "stream=2"]
)
async def test_invalid_query_parameter_is_named(http, query):
    error = await read_error(await http.get(f"{CHAT}/req_1?{query}"), 400)
    assert error["param"] == query.partition("=")[0]


@pytest.mark.parametrize("authorization", ["", "Bearer", "Bearer wrong", "Basic abc", "Bearer é"])
@pytest.mark.parametrize("path", [f"{CHAT}/req_1", "/v1/responses/req_1", "/v1/models"])
async def test_wrong_api_key_is_a_401(http, path, authorization):
    response = await http.get(path, headers={"Authorization": authorization})
    assert (await read_error(response, 401))["code"] == "invalid_api_key"


@pytest.mark.parametrize("encoding", ["sized", "chunked", "gzip"])
async def test_body_limit_is_exact(http, encoding):
    async def post_body(body):
        async def generate_chunks():
            yield body

        if encoding == "gzip":
            headers = {"Content-Encoding": "gzip"}
            return await http.post(CHAT, data=gzip.compress(body), headers=headers)
        data = generate_chunks()
        headers = {"Content-Length": str(len(body))} if encoding == "sized" else {}
        return await http.post(CHAT, data=data, headers=headers)

    assert (await post_body(build_body(MAX_BODY_BYTES))).status == 200
    error = await read_error(await post_body(build_body(MAX_BODY_BYTES + 1)), 413)
    assert error["code"] == "request_too_large"


async def test_corrupt_compressed_body_is_a_400(http):
    response = await http.post(CHAT, data=b"not gzip", headers={"Content-Encoding": "gzip"})
    assert "Content-Encoding" in (await read_error(response, 400))["message"]


async def test_unknown_content_encoding_is_a_415(http):
    response = await http.post(CHAT, data=b"{}", headers={"Content-Encoding": "br"})
    assert (await read_error(response, 415))["code"] == "unsupported_encoding"


async def test_malformed_header_is_refused_and_its_key_is_not_logged(port, caplog):
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    writer.write(f"GET /v1/models HTTP/1.1\r\nAuthorization : Bearer {API_KEY}\r\n\r\n".encode())
    assert b" 400 " in await reader.readline()
    writer.close()
    assert API_KEY not in caplog.text


async def test_body_that_never_arrives_is_a_408(port, monkeypatch):
    monkeypatch.setattr(connection, "INPUT_TIMEOUT_S", 0.05)
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    headers = f"Host: test\r\nAuthorization: Bearer {API_KEY}\r\nContent-Length: 9"
    writer.write(f"POST {CHAT} HTTP/1.1\r\n{headers}\r\n\r\n{{".encode())
    assert b" 408 " in await reader.readline()
    writer.close()


async def test_unknown_path_and_method_get_json_errors(http):
    for path in ("/v1/embeddings", "/metrics", f"{CHAT}/a%0Ab"):
        assert (await read_error(await http.get(path), 404))["code"] == "not_found"
    response = await http.put(CHAT)
    assert (await read_error(response, 405))["code"] == "method_not_allowed"
    assert response.headers["Allow"] == "POST"


def mutate_value(value, rng):
    """Replace one random subtree of a JSON value."""
    if isinstance(value, dict | list) and value and rng.random() < 0.85:
        key = rng.choice(list(value) if isinstance(value, dict) else range(len(value)))
        copy = value.copy()
        copy[key] = mutate_value(value[key], rng)
        return copy
    return rng.choice([None, True, -1, 1 << 70, 0.5, "", "x", [], [None], [{}], {}, {"type": []}])


_TOOL = {"type": "function", "name": "f", "parameters": {}}
_RICH_REQUESTS = {
    CHAT: REQUEST
    | {
        "messages": [
            {"role": "user", "content": [{"type": "text", "text": "a"}]},
            {
                "role": "assistant",
                "tool_calls": [{"id": "c", "function": {"name": "f", "arguments": "{}"}}],
            },
        ],
        "tools": [{"type": "function", "function": _TOOL}],
        "stream_options": {"include_usage": True},
    },
    "/v1/responses": {
        "model": MODEL,
        "input": [
            {"role": "user", "content": [{"type": "input_text", "text": "a"}]},
            {"type": "function_call", "call_id": "c", "name": "f", "arguments": "{}"},
            {"type": "function_call_output", "call_id": "c", "output": "b"},
        ],
        "tools": [_TOOL],
        "tool_choice": _TOOL,
        "reasoning": {"effort": "low"},
        "text": {"format": {"type": "json_schema", "name": "s", "schema": {}}},
    },
}


@pytest.mark.parametrize("path", _RICH_REQUESTS)
async def test_mutated_requests_are_accepted_or_refused_but_never_a_500(http, path):
    rng = random.Random(1)
    statuses = set()
    for _ in range(500):
        request = mutate_value(_RICH_REQUESTS[path], rng)
        async with http.post(path, data=json.dumps(request)) as response:
            assert response.status in (200, 400), request
            statuses.add(response.status)
    assert statuses == {200, 400}


async def test_input_that_grows_beyond_a_frame_s_metadata_is_a_413(http, service):
    item = {"role": "user", "content": "Hi", "extra": "NUMBERS"}
    # Each is encoded again with 18 characters.
    numbers = ",".join(f'"{index:x}":1e15' for index in range(80_000))
    body = json.dumps({"model": MODEL, "input": [item]}).replace('"NUMBERS"', f"0,{numbers}")
    assert len(body) < MAX_BODY_BYTES
    error = await read_error(await http.post("/v1/responses", data=body), 413)
    assert (error["code"], service.submissions) == ("request_too_large", [])


async def test_unknown_text_field_of_an_image_part_is_dropped(http):
    part = {"type": "image_url", "image_url": "data:image/png;base64,AAAA", "text": 5}
    messages = [{"role": "user", "content": [part]}]
    assert (await http.post(CHAT, json=REQUEST | {"messages": messages})).status == 200


def test_head_agrees_with_httptools_on_mutated_input():
    """The headers that the API extracts equal those that httptools reports."""
    rng, valid_count = random.Random(1), 0
    for _ in range(5000):
        lines = [
            rng.choice([bytes.upper, bytes.title])(name) + b": " + rng.choice(VALUES)
            for name in rng.choices(NAMES, k=rng.randrange(4))
        ]
        data = b"\r\n".join([b"POST /a?b HTTP/1.1", *lines])
        index = rng.randrange(len(data) + 1)
        data = data[:index] + rng.choice(INSERTIONS) + data[index:] + b"\r\n\r\n"
        data = data[: data.index(b"\r\n\r\n") + 4]
        pairs, target = [], bytearray()
        callbacks = SimpleNamespace(
            on_url=target.extend, on_header=lambda *pair, pairs=pairs: pairs.append(pair)
        )
        try:
            httptools.HttpRequestParser(callbacks).feed_data(data)
        except httptools.HttpParserError:
            with pytest.raises(httptools.HttpParserError):
                RequestHead(data)
            continue
        head, valid_count = RequestHead(data), valid_count + 1
        expected = {name.lower(): value for name, value in pairs if name.lower() in USED_NAMES}
        assert (head.method, head.target, head.headers) == (b"POST", target, expected), data
    assert valid_count > 300
