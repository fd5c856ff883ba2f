"""Open bugs of the HTTP API. `journal/bugs/` has a file for each ID."""

import asyncio
import json
import subprocess

import pytest

from tests.api.conftest import api_server, http, port, service  # noqa: F401
from tests.e2e.test_node_sdk import SDK_DIRECTORY, requires_node_sdk
from tests.support.api import API_KEY, MESSAGES, MODEL, build_chunk
from tests.support.simulator import create_cluster, submit_request

PRINT_REASONING = """
import OpenAI from "openai";
const [baseURL, apiKey, request] = process.argv.slice(1);
const stream = new OpenAI({ baseURL, apiKey }).chat.completions.stream(JSON.parse(request));
process.stdout.write((await stream.finalChatCompletion()).choices[0].message.reasoning);
"""
REQUEST = {"model": MODEL, "messages": MESSAGES}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K116: 1 and 1.0 hash differently")
async def test_bodies_that_are_equal_as_json_have_one_hash(http, service):  # noqa: F811
    for temperature in (1, 1.0):
        body = REQUEST | {"temperature": temperature}
        await http.post("/v1/chat/completions", json=body, headers={"Idempotency-Key": "key"})
    first, repeat = service.submissions
    assert first.body_hash == repeat.body_hash


@requires_node_sdk
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K160: the SDK keeps one fragment")
async def test_node_sdk_assembles_the_whole_reasoning(port, service):  # noqa: F811
    deltas = {"role": "assistant", "reasoning": "First. "}, {"reasoning": "Second."}
    service.events = [*map(build_chunk, deltas), build_chunk({"content": "a"}, "stop")]
    arguments = f"http://127.0.0.1:{port}/v1", API_KEY, json.dumps(REQUEST)
    command = ["node", "--input-type=module", "--eval", PRINT_REASONING, *arguments]
    output = await asyncio.to_thread(subprocess.check_output, command, cwd=SDK_DIRECTORY)
    assert output == b"First. Second."


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K16: an adopter relayed nothing")
def test_reference_after_an_adoption_has_the_text_that_was_streamed():
    cluster = create_cluster()
    owner, other, _ = cluster.routers.values()

    async def read_after_adoption():
        await cluster.wait_until_ready()
        submission = asyncio.ensure_future(submit_request(cluster, owner.host.name, 900))
        await asyncio.sleep(2)
        owner.kill()
        request_id = (await submission).request_id
        await asyncio.sleep(5)
        read = other.process.start_task(other.router.service.read_output("tenant", request_id))
        await asyncio.sleep(1)
        return read.result()

    assert cluster.scheduler.run(read_after_adoption()).events
