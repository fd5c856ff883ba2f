"""Requests with images, on a scripted server that behaves as vLLM does."""

import base64
import json
import struct

import pytest

from hearthline.protocol.messages import StopReason
from tests.support.engine_calls import (
    adapt_request,
    build_request,
    create_engine_of_kind,
    encode_response,
    encode_stream,
    run_request,
    serve_script,
    start_call,
)

ANSWER = encode_stream({"choices": [{"index": 0, "delta": {}, "finish_reason": "stop"}]})
CACHE_MISS = encode_stream({"error": {"message": "Internal server error", "code": 500}})
IMAGE_TOKENS = 1000


def build_image(width=8, suffix=b""):
    data = base64.b64encode(b"GIF89a" + struct.pack("<HH", width, 8) + b"\0\0" + suffix).decode()
    return {"type": "image_url", "image_url": {"url": f"data:image/gif;base64,{data}"}}


def test_cache_key_of_an_image_depends_on_its_tenant_and_content():
    def get_id(salt, part):
        body, _ = adapt_request("vllm", content=[part], cache_salt=salt)
        return body["messages"][0]["content"][0]["uuid"]

    first_id = get_id("a", build_image())
    assert get_id("a", build_image() | {"uuid": "chosen"}) == first_id
    assert first_id not in (get_id("b", build_image()), get_id("a", build_image(suffix=b"x")))


@pytest.mark.parametrize(
    ("content", "miss_count", "is_served"),
    [([build_image()], 1, True), ([build_image()], 2, False), ("Hello", 1, False)],
)
async def test_request_with_media_is_repeated_once_after_a_cache_miss(
    content, miss_count, is_served
):
    responses = [CACHE_MISS] * miss_count

    def build_response(request):
        return responses.pop() if request and responses else ANSWER

    recorder = await run_request("vllm", build_response, content=content)
    assert (bool(recorder.finish), not recorder.failure) == (is_served, is_served)


@pytest.mark.parametrize(
    ("widths", "expected_image_counts", "is_served"),
    [
        ([8] * 4, [4], True),
        ([8] * 7, [0, 1, 7], True),
        ([8] * 500, [0, 1], False),
        (range(1, 500), [0] + [1] * 10, False),
    ],
)
async def test_engine_never_processes_many_more_images_than_its_context_holds(
    widths, expected_image_counts, is_served
):
    async def respond(body, writer):
        request = json.loads(body)
        image_counts.append(sum("image_url" in part for part in request["messages"][0]["content"]))
        tokens = json.dumps({"tokens": [1] * (20 + IMAGE_TOKENS * image_counts[-1])}).encode()
        writer.write(ANSWER if "stream" in request else encode_response(200, tokens))

    image_counts, request = [], build_request(content=list(map(build_image, widths)))
    async with serve_script(respond) as url:
        engine = create_engine_of_kind("vllm", url, context_tokens=8192)
        recorder = start_call(engine, json.dumps(request).encode())
        await recorder.closed.wait()
    assert image_counts == expected_image_counts
    assert recorder.finish if is_served else recorder.failure[0] is StopReason.CONTEXT_OVERFLOW


@pytest.mark.parametrize(("seed", "expected"), [(-1, (1 << 32) - 2), (-2, -2), (1 << 40, 1 << 40)])
def test_vllm_gets_no_seed_that_it_ignores(seed, expected):
    assert adapt_request("vllm", seed=seed)[0]["seed"] == expected
