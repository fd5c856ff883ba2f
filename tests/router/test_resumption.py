"""The standby's checkpoints, and its check of a replay, against a scripted router."""

import asyncio
import hashlib
import itertools
import mmap
import random
import socket
import ssl

import aiohttp
import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from hearthline.router.requests.state import READER_TIMEOUT_S
from hearthline.standby import resumption
from hearthline.standby.resumption import Resumption
from hearthline.standby.table import (
    MAX_PEER_COUNT,
    SLOT_BYTES,
    Peer,
    ResumeCall,
    SlotWriter,
    decode_peers,
    decode_slot,
    encode_peers,
)
from tests.support.deploys import issue_certificate
from tests.support.virtual_loop import VirtualLoop

CALL = ResumeCall("/v1/chat/completions/id", {b"authorization": b"Bearer key"}, -1, None, True)
FRAMES = [b"data: %d\n\n" % index for index in range(30)]
ERROR = {"code": "attempt_abandoned", "is_transient": False, "next_attempt": 2}
ERROR_FRAME = b"data: %b\n\n" % msgspec.json.encode({"error": ERROR})
COMMENT = b": keep-alive\n\n"


def record_frames(frames, attempt=1, call=CALL):
    """Return the slot of a stream whose Nth write ended at the offset 100 (N + 1)."""
    writer = SlotWriter(table := mmap.mmap(-1, SLOT_BYTES), 0)
    writer.start_stream(call)
    for index, frame in enumerate([b"", *frames], start=1):
        writer.record_write(100 * index, frame, attempt)
    return table[:]


def create_server(respond):
    application = web.Application()
    application.router.add_get(CALL.path, respond)
    return TestServer(application)


async def resume_stream(sent_frames, respond, attempt=1, peers=()):
    """Return the body that the client gets from the standby, and whether it has its last chunk."""
    stream = decode_slot(record_frames(sent_frames, attempt), 100 * (len(sent_frames) + 1))
    client, held = socket.socketpair()
    async with create_server(respond) as server, aiohttp.ClientSession() as session:
        routers = [(f"127.0.0.1:{server.port}", b"secret")]
        await Resumption(session, lambda: routers, *stream, peers).run(held)
    await asyncio.sleep(0)
    with client, client.makefile("rb") as file:
        body = b""
        while (line := file.readline()) and (size := int(line, 16)):
            body += file.read(size + 2)[:-2]
    return body.replace(COMMENT, b""), bool(line)


def create_replay(parts):
    async def respond(request):
        await (response := web.StreamResponse()).prepare(request)
        for part in parts:
            await response.write(part)
            await asyncio.sleep(0.001)
        return response

    return respond


def test_only_the_end_of_a_recent_write_is_a_checkpoint():
    slot = record_frames(FRAMES)
    offsets = [offset for offset in range(3300) if decode_slot(slot, offset)]
    assert offsets == list(range(2400, 3101, 100))
    assert decode_slot(slot, 2400)[1].frame_bytes == len(b"".join(FRAMES[:23]))


def test_call_that_exceeds_its_slot_is_not_resumed():
    call = ResumeCall(CALL.path, {b"authorization": b"k" * SLOT_BYTES}, -1, None, True)
    assert decode_slot(record_frames([], call=call), 100) is None


@pytest.mark.parametrize("seed", range(10))
async def test_client_gets_exactly_the_remaining_frames(seed):
    rng = random.Random(seed)
    sent_count = rng.randint(0, len(FRAMES))
    replay = b"".join(COMMENT * (rng.random() < 0.2) + frame for frame in FRAMES)
    ends = [0, *sorted(rng.sample(range(1, len(replay)), 15)), len(replay)]
    parts = [replay[start:end] for start, end in itertools.pairwise(ends)]
    result = await resume_stream(FRAMES[:sent_count], create_replay(parts))
    assert result == (b"".join(FRAMES[sent_count:]), True)


@pytest.mark.parametrize("replay", [[b"data: x\n\n", *FRAMES[1:]], FRAMES[:2], FRAMES[1:]])
async def test_different_replay_ends_the_stream_with_an_error(replay):
    body, _ = await resume_stream(FRAMES[:5], create_replay(replay))
    assert msgspec.json.decode(body.removeprefix(b"data: "))["error"]["is_transient"]


async def test_client_gets_the_end_of_a_response_that_has_failed_meanwhile():
    """K1526."""
    ending = b"event: response.failed\ndata: {}\n\nevent: error\ndata: {}\n\n"
    assert await resume_stream(FRAMES[:5], create_replay([FRAMES[0], ending])) == (ending, True)


@pytest.mark.parametrize(
    ("attempt", "expected"), [(0, (FRAMES[1], True)), (1, (ERROR_FRAME, True))]
)
async def test_next_attempt_is_followed_only_if_the_client_has_no_output(attempt, expected):
    async def respond(request):
        if request.query.get("attempt") == "2":
            return await create_replay(FRAMES[:2])(request)
        return web.json_response({"error": ERROR}, status=409)

    assert await resume_stream(FRAMES[:1], respond, attempt) == expected


async def test_client_whose_first_output_came_from_a_replay_learns_of_the_abandonment():
    """K2200."""
    replays = [FRAMES[:5]]

    async def respond(request):
        if request.query.get("attempt") == "2":
            return await create_replay([FRAMES[0], *FRAMES[10:]])(request)
        if not replays:
            return web.json_response({"error": ERROR}, status=409)
        response = await create_replay(replays.pop())(request)
        request.transport.abort()
        return response

    result = await resume_stream(FRAMES[:1], respond, attempt=0)
    assert result == (b"".join([*FRAMES[1:5], ERROR_FRAME]), True)


def test_client_can_still_resume_when_the_standby_gives_up():
    """K2102."""
    client, held = socket.socketpair()
    stream = decode_slot(record_frames(FRAMES[:2]), 300)

    async def measure_wait_s():
        started_at = asyncio.get_running_loop().time()
        await Resumption(None, list, *stream).run(held)
        return asyncio.get_running_loop().time() - started_at

    with client, asyncio.Runner(loop_factory=VirtualLoop) as runner:
        assert runner.run(measure_wait_s()) < READER_TIMEOUT_S - 5
        assert b"router_draining" in client.recv(4096)


def test_slot_holds_the_peers_with_the_longest_addresses():
    peers = [Peer(f"{'a' * 253}:65535", "f" * 64)] * MAX_PEER_COUNT
    assert decode_peers(encode_peers(peers)) == peers
    assert decode_peers(record_frames(FRAMES)) == decode_peers(bytes(SLOT_BYTES)) == []


@pytest.mark.parametrize("is_pinned", [True, False])
async def test_only_a_peer_with_the_pinned_certificate_gets_the_api_key(tmp_path, is_pinned):
    certificate = ssl.PEM_cert_to_DER_cert(issue_certificate(tmp_path / "api.pem"))
    (context := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(tmp_path / "api.pem")
    peer_headers, local_errors = [], [web.Response(status=503, text="<html>") for _ in range(2)]

    async def respond_as_peer(request):
        peer_headers.append(request.headers)
        return await create_replay(FRAMES)(request)

    async def respond_locally(request):
        return local_errors.pop() if local_errors else await create_replay(FRAMES)(request)

    await (server := create_server(respond_as_peer)).start_server(ssl=context)
    digest = hashlib.sha256(certificate if is_pinned else b"").hexdigest()
    peers = [Peer(f"127.0.0.1:{server.port}", digest)]
    result = await resume_stream(FRAMES[:5], respond_locally, peers=peers)
    await server.close()
    assert result == (b"".join(FRAMES[5:]), True)
    credentials = [(h["authorization"], "x-hearthline-standby" in h) for h in peer_headers]
    assert credentials == [("Bearer key", False)] * is_pinned


async def test_stream_whose_key_a_peer_refuses_waits_for_a_router_of_the_machine():
    local_errors = [web.Response(status=503)]

    async def refuse_key(request):
        error = {"code": "invalid_api_key", "is_transient": False}
        return web.json_response({"error": error}, status=401)

    async def respond_locally(request):
        return local_errors.pop() if local_errors else await create_replay(FRAMES)(request)

    async with create_server(refuse_key) as server:
        peers = [Peer(f"127.0.0.1:{server.port}")]
        result = await resume_stream(FRAMES[:5], respond_locally, peers=peers)
    assert result == (b"".join(FRAMES[5:]), True)


@pytest.mark.parametrize("is_silent", [False, True])
async def test_stream_continues_from_another_replay_if_one_stops_within_a_frame(
    monkeypatch, is_silent
):
    """K1966."""
    monkeypatch.setattr(resumption, "_READ_TIMEOUT_S", 0.5)
    monkeypatch.setattr(resumption, "_MIN_RETRY_DELAY_S", 0)
    frame_counts = [20, 2, 10]

    async def respond(request):
        if not frame_counts:
            return await create_replay(FRAMES)(request)
        count = frame_counts.pop()
        response = await create_replay([*FRAMES[:count], COMMENT, FRAMES[count][:7]])(request)
        await asyncio.sleep(5 * is_silent)
        request.transport.abort()
        return response

    assert await resume_stream(FRAMES[:5], respond) == (b"".join(FRAMES[5:]), True)


async def test_second_replay_must_begin_with_the_frames_of_the_first():
    replays = [[*FRAMES[:8], b"data: other\n\n", *FRAMES[9:]], FRAMES[:10]]

    async def respond(request):
        response = await create_replay(replays.pop())(request)
        request.transport.abort()
        return response

    body, _ = await resume_stream(FRAMES[:5], respond)
    assert body.removeprefix(b"".join(FRAMES[5:10])).startswith(b'data: {"error"')
