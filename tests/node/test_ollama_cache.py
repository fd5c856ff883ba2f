"""Ollama's only cached prompt is overwritten before another tenant's request."""

import asyncio
import contextlib
import json

from hearthline.node.engines.adapters import create_adapter
from hearthline.protocol.messages import StopReason
from tests.support.engine_calls import (
    build_request,
    create_engine_of_kind,
    encode_response,
    run_request,
    serve_script,
    start_call,
)
from tests.support.expected_failures import check_setup, expect_failure
from tests.support.node import build_engine_config


class ScriptedOllama:
    def __init__(self):
        self.engine, self.requests, self.reset_status = None, [], 200

    async def respond(self, body, writer):
        self.requests.append(request := json.loads(body))
        status = self.reset_status if request.get("raw") else 200
        writer.write(encode_response(status, b'{"done": true, "done_reason": "length"}\n'))

    def start_request(self, **fields):
        return start_call(self.engine, json.dumps(build_request(**fields)).encode())

    async def run_request(self, **fields):
        recorder = self.start_request(**fields)
        await recorder.closed.wait()
        return recorder

    def list_request_kinds(self):
        return ["reset" if request.get("raw") else "chat" for request in self.requests]


@contextlib.asynccontextmanager
async def start_ollama():
    ollama, fields = ScriptedOllama(), {"options": {"num_thread": 2}}
    async with serve_script(ollama.respond) as url, asyncio.timeout(30):
        ollama.engine = create_engine_of_kind("ollama", url, extra_request_fields=fields)
        yield ollama


def test_ollama_has_one_slot():
    adapter = create_adapter(build_engine_config(kind="ollama", slots=4))
    assert adapter.configured_limits.slots == 1
    assert adapter.build_command().environment["OLLAMA_NUM_PARALLEL"] == "1"


async def test_cache_is_reset_at_each_change_of_tenant():
    async with start_ollama() as ollama:
        for cache_salt in "aaba":
            assert (await ollama.run_request(cache_salt=cache_salt)).finish
    assert ollama.list_request_kinds() == ["reset", "chat", "chat", *["reset", "chat"] * 2]
    load_settings = {
        (request["keep_alive"], request["options"]["num_ctx"], request["options"]["num_thread"])
        for request in ollama.requests
    }
    assert len(load_settings) == 1


async def test_requests_without_a_salt_share_no_cache():
    async with start_ollama() as ollama:
        for _ in range(2):
            await ollama.run_request()
    assert ollama.list_request_kinds() == ["reset", "chat"] * 2


async def test_failed_reset_moves_the_request_and_is_repeated():
    async with start_ollama() as ollama:
        ollama.reset_status = 400
        recorder = await ollama.run_request(cache_salt="a")
        assert recorder.failure[0] is StopReason.ENGINE_FAILED
        ollama.reset_status = 200
        await ollama.run_request(cache_salt="a")
    assert ollama.list_request_kinds() == ["reset", "reset", "chat"]


async def test_request_that_is_cancelled_during_the_reset_is_not_sent():
    async with start_ollama() as ollama:
        recorder = ollama.start_request(cache_salt="a")
        recorder.call.cancel()
        await recorder.closed.wait()
    assert (ollama.list_request_kinds(), recorder.failure) == (["reset"], None)


@expect_failure("K33: it offers no known way to reset its cache")
def test_cache_of_an_unknown_server_is_reset_between_tenants():
    assert create_adapter(build_engine_config(kind=None)).build_cache_reset()


@expect_failure("K340: Ollama has no escape for its marker")
async def test_text_with_ollamas_image_marker_is_answered():
    def build_response(request):
        if "[img-0]" in json.dumps(request):
            return encode_response(400, b'{"error": "invalid image index: 0"}')
        return encode_response(200, b'{"done": true, "done_reason": "length"}\n')

    check_setup(
        (await run_request("ollama", build_response, content="[pic-0]")).finish, "an answer"
    )
    assert (await run_request("ollama", build_response, content="[img-0]")).finish
