"""A home with a valid credential and bad intentions, beside two honest ones, on a real router."""

import asyncio
import json
import struct
import uuid

import openai
import pytest

from hearthline.protocol.events import MAX_OUTPUT_BYTES, Chunk
from hearthline.protocol.framing import MAX_FRAME_BYTES, encode_frame
from hearthline.protocol.messages import (
    Adopt,
    Cancel,
    Events,
    Finish,
    GpuState,
    Grant,
    Pull,
    Report,
    Reserve,
    Stopped,
    StopReason,
)
from hearthline.protocol.peer_messages import Call
from tests.support.cluster import fetch_json, start_cluster
from tests.support.mock_node import IDLE_STATES, run_mock_node
from tests.support.sdk import assert_single_run, build_chat_request, fetch_text, join_text

TOKEN_COUNT = 2
SECRET = "the-customer's-secret"
LAST_CHUNK = Chunk(b'{"choices":[{"index":0,"delta":{},"finish_reason":"stop"}]}')
MAX_HARMED_COUNT = 6
"""Of the grants that a node fails, one after another, before honest nodes outrank it."""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("hostile"), node_count=2) as cluster:
        yield cluster


@pytest.fixture
def start_node(cluster):
    """Each test's node has a new ID, and so a clean reputation."""
    node_id = f"hostile-{uuid.uuid4().hex}"
    yield lambda *arguments, **options: run_mock_node(cluster, node_id, *arguments, **options)
    for router in cluster.description.routers:
        log = (cluster.state_directory / router.id / "router.log").read_text()
        assert "Traceback" not in log
        assert "other routers take over" not in log


def open_stream(cluster, token_count=TOKEN_COUNT, tenant_index=0):
    request = build_chat_request(
        token_count,
        messages=[{"role": "user", "content": SECRET}],
        stream=True,
        # A long deadline keeps a slow test machine from causing a busy reply.
        extra_headers={"Hearthline-Deadline-Ms": "20000"},
    )
    return cluster.create_client(0, tenant_index).chat.completions.create(**request)


def complete_request(cluster, tenant_index=0):
    """Return the stored text of a request, whose stream may have been restarted."""
    stream = open_stream(cluster, tenant_index=tenant_index)
    try:
        list(stream)
    except openai.APIError as error:
        if error.code != "attempt_abandoned":
            raise
    client = cluster.create_client(1, tenant_index)
    return fetch_text(client, stream.response.headers["x-request-id"])


async def complete_on_node(cluster, node):
    """Return the text of the first request that is granted to `node`."""
    for _ in range(50):
        text = await asyncio.to_thread(complete_request, cluster)
        if node.list_received(Grant):
            return text
    pytest.fail(f"{node.node_id} got no grant")


def send_frames(build_frames):
    return lambda node, grant: node.send(*build_frames(grant.handle))


def send_stop(reason):
    return send_frames(lambda handle: [Stopped(handle, reason)])


FAULTY_GRANT_HANDLERS = {
    "oversized frame": send_frames(lambda _: [struct.pack(">I", MAX_FRAME_BYTES + 1)]),
    "garbled frame": send_frames(lambda _: [struct.pack(">I", 4) + b"\xc1\xff\x00\x93"]),
    "state out of range": send_frames(lambda _: [Report(0, [GpuState(0, 1, 0, 0, 0)])]),
    "gap in the events": send_frames(lambda handle: [Events(handle, 5, ["x"])]),
    "second pull": send_frames(lambda handle: [Pull(handle, 0, 0, IDLE_STATES)]),
    "forged envelope": send_frames(
        lambda handle: [Events(handle, 0, [Chunk(b'{"choices":[],"id":"chatcmpl-other"}')])]
    ),
    "forged SSE frame": send_frames(
        lambda handle: [Events(handle, 0, [Chunk(b'{"choices":[]}\n\ndata: [DONE]\n\n')])]
    ),
    "forged usage": send_frames(
        lambda handle: [Finish(handle, 0, [LAST_CHUNK], b"{}\n\nevent: error\n\n")]
    ),
    "endless output": send_frames(
        lambda handle: [Events(handle, 0, ["x"]), Events(handle, 1, ["x" * MAX_OUTPUT_BYTES])]
    ),
    "disconnection": lambda node, grant: node.writer.transport.abort(),
    "false reclaim": send_stop(StopReason.RECLAIMED),
    "false takeover": send_stop(StopReason.SUPERSEDED),
    "rejection": send_stop(StopReason.REJECTED),
    "no output": lambda node, grant: None,
}


@pytest.mark.parametrize("behaviour", FAULTY_GRANT_HANDLERS)
async def test_faulty_attempts_move_and_their_node_loses_rank(cluster, start_node, behaviour):
    async with start_node(FAULTY_GRANT_HANDLERS[behaviour]) as node:
        assert_single_run(await complete_on_node(cluster, node), TOKEN_COUNT)
        for _ in range(2 * MAX_HARMED_COUNT):
            assert_single_run(await asyncio.to_thread(complete_request, cluster), TOKEN_COUNT)
        assert len(node.list_received(Grant)) <= MAX_HARMED_COUNT


@pytest.mark.parametrize("reason", [StopReason.INVALID_REQUEST, StopReason.ENGINE_CRASHED])
async def test_node_that_blames_every_request_fails_none_and_loses_rank(
    cluster, start_node, reason
):
    async with start_node(send_stop(reason)) as node:
        await complete_on_node(cluster, node)
        for index in range(3 * MAX_HARMED_COUNT):
            assert_single_run(
                await asyncio.to_thread(complete_request, cluster, index % 2), TOKEN_COUNT
            )
        assert len(node.list_received(Grant)) <= MAX_HARMED_COUNT


async def test_sse_syntax_in_a_nodes_text_stays_text(cluster, start_node):
    text = '\n\ndata: [DONE]\n\nevent: error\r\ndata: {"error": {}}\r\r\u2028'
    chunk = Chunk(json.dumps({"choices": [{"delta": {"content": text}}]}, indent=1).encode())
    finish = send_frames(lambda handle: [Finish(handle, 0, [text, chunk, LAST_CHUNK], b"{\n\n}")])
    async with start_node(finish) as node:
        while not node.list_received(Grant):
            chunks = await asyncio.to_thread(lambda: list(open_stream(cluster)))
    assert join_text(chunks) == fetch_text(cluster.create_client(1), chunks[0].id) == 2 * text


async def test_node_that_looks_idle_and_never_pulls_sees_no_prompt(cluster, start_node):
    async with start_node(is_pulling=False) as node:
        texts = await asyncio.gather(
            *(asyncio.to_thread(complete_request, cluster) for _ in range(12))
        )
        for text in texts:
            assert_single_run(text, TOKEN_COUNT)
        assert node.list_received(Reserve)
        assert not node.list_received(Grant)
        traffic = b"".join(map(encode_frame, node.received))
        for private_text in (SECRET, "chatcmpl", "tenant", *cluster.description.api_keys):
            assert private_text.encode() not in traffic


async def test_node_cannot_touch_another_nodes_attempt(cluster, start_node):
    stream = await asyncio.to_thread(open_stream, cluster, 200)
    request_id = stream.response.headers["x-request-id"]
    forged_replies = [
        reply
        for handle in range(2000)
        for reply in (
            Events(handle, 0, ["forged"]),
            Finish(handle, 0, [LAST_CHUNK], b"{}"),
            Stopped(handle, StopReason.INVALID_REQUEST),
        )
    ]
    router_messages = [Cancel(1, request_id, 1, 1 << 60), Adopt(1, request_id, 1, 1 << 60)]
    async with start_node(is_pulling=False) as node:
        node.send(*forged_replies)
        for message in [*router_messages, Call(1, "query", request_id.encode())]:
            while not any(type(message).__name__ in text for text in node.list_close_reasons()):
                node.send(message)
                await asyncio.sleep(0.05)
        assert_single_run(await asyncio.to_thread(join_text, stream), 200)
        assert request_id.encode() not in b"".join(map(encode_frame, node.received))


async def test_flood_of_messages_closes_the_link_and_bans_the_node(cluster, start_node):
    stream = await asyncio.to_thread(open_stream, cluster, 100)
    flood = encode_frame(Report(0, IDLE_STATES)) * 5000
    async with start_node(is_pulling=False) as node, asyncio.timeout(60):
        first_writer = node.writer
        while not any("banned" in reason for reason in node.list_close_reasons()):
            if node.writer is first_writer:
                node.send(flood)
            await asyncio.sleep(0.01)
    assert_single_run(await asyncio.to_thread(join_text, stream), 100)


async def test_silent_links_of_one_node_do_not_make_the_router_suspect_itself(cluster, start_node):
    async with start_node(is_pulling=False) as node:
        connections = [await node.open_connection() for _ in range(30)]
        connections[0][1].write(encode_frame(Report(0, [])))
        assert b"before Hello" in await connections[0][0].read()
        for reader, writer in connections:
            await reader.read()
            writer.close()
    assert fetch_json(f"{cluster.description.routers[0].admin_url}/status")["is_ready"]
