"""Calls of an `HttpEngine` to a scripted server on a real socket."""

import asyncio
import contextlib
import json
import re
from pathlib import Path

from hearthline.node.engine_record import EngineRecord
from hearthline.node.engines.adapters import create_adapter
from hearthline.node.engines.client import HttpEngine
from hearthline.protocol.engine_request import rebuild_request
from hearthline.runtime import Runtime
from tests.support.node import build_engine_config

STREAM_HEAD = b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\n\r\n"
TOOLS = [{"type": "function", "function": {"name": "f"}}]
BODY = b'{"model":"m","messages":[{"role":"user","content":"Hello"}]}'


class Recorder:
    def __init__(self):
        self.output, self.finish, self.failure, self.call = [], None, None, None
        self.closed = asyncio.Event()
        self.is_provisional = False

    def mark_provisional(self):
        assert not self.output
        self.is_provisional = True

    def handle_text(self, text, token_count):
        self.output.append(text)

    def handle_chunk(self, chunk):
        self.output.append(chunk)

    def handle_progress(self):
        pass

    def handle_finish(self, chunk, usage):
        self.finish = (chunk, usage)

    def handle_failure(self, reason, message):
        self.failure = (reason, message)
        self.call.cancel()

    def handle_close(self):
        assert not self.closed.is_set()
        self.closed.set()


def start_call(engine, body=BODY):
    recorder = Recorder()
    recorder.call = engine.start_call(body, recorder)
    return recorder


@contextlib.asynccontextmanager
async def serve_script(respond):
    """`respond(body, writer)` answers one request, after which the connection is closed."""

    async def handle_connection(reader, writer):
        with contextlib.closing(writer):
            length = re.search(rb"Content-Length: (\d+)", await reader.readuntil(b"\r\n\r\n"))
            await respond(await reader.readexactly(int(length[1]) if length else 0), writer)

    async with await asyncio.start_server(handle_connection, "127.0.0.1", 0) as server:
        yield f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"


def encode_stream(*chunks, end=b"data: [DONE]\n\n"):
    events = (f"data: {json.dumps(chunk, ensure_ascii=False)}\n\n".encode() for chunk in chunks)
    return STREAM_HEAD + b"".join(events) + end


def encode_response(status, body):
    return b"HTTP/1.1 %d X\r\nContent-Length: %d\r\n\r\n%b" % (status, len(body), body)


def encode_chunked_response(body):
    head = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"
    return head + b"%x\r\n%b\r\n0\r\n\r\n" % (len(body), body)


def read_recording(name):
    """Return a reply of llama-server b9222 or Ollama 0.24.0, with SmolLM2-135M-Instruct."""
    return (Path(__file__).parents[1] / "node" / "recordings" / name).read_bytes()


def build_request(content="Hello", **fields):
    return {"model": "test-model", "messages": [{"role": "user", "content": content}]} | fields


def adapt_request(kind, **fields):
    request = rebuild_request(build_request(**fields), ("*",))
    return create_adapter(build_engine_config(kind=kind)).adapt_request(request)


def create_llama_adapter():
    return create_adapter(build_engine_config(kind="llama-server"))


def create_engine_of_kind(kind, url, **changes):
    config = build_engine_config(kind=kind, url=url, **changes)
    return HttpEngine(config, EngineRecord(), Runtime())


async def run_request(kind, build_response, **fields):
    """Return the `Recorder` of one call to a healthy engine, which also completes any probe."""
    ollama_end = b'{"done": true, "done_reason": "stop"}\n'
    probe_messages = [{"role": "user", "content": "Hi"}]
    probe_response = encode_stream({"choices": [{"finish_reason": "length"}]})

    async def respond(body, writer):
        if not body:
            writer.write(encode_response(200, b'{"models": [{"name": "test-model"}]}'))
        elif (request := json.loads(body)).get("raw") or request.get("messages") == probe_messages:
            writer.write(encode_response(200, ollama_end) if kind == "ollama" else probe_response)
        else:
            writer.write(build_response(request))

    async with serve_script(respond) as url:
        body = json.dumps(build_request(**fields)).encode()
        recorder = start_call(create_engine_of_kind(kind, url), body)
        await recorder.closed.wait()
    return recorder
