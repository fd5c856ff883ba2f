"""An engine whose every byte a test chooses, to put behind a real agent."""

import contextlib
import json
import socket
import struct
import threading
import uuid
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

Step = bytes | Callable[[], object]
"""Bytes to send in one write, or a function to call, such as an event's `wait`."""

STREAM_HEAD = b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nConnection: close\r\n\r\n"
STREAM_END = b"data: [DONE]\n\n"
RESET = b""
"""The step that aborts the connection with a TCP reset."""


def encode_frame(fields: dict[str, Any]) -> bytes:
    envelope = {"id": "engine-id", "object": "chat.completion.chunk", "created": 1, "model": "x"}
    return f"data: {json.dumps(envelope | fields, ensure_ascii=False)}\n\n".encode()


def build_stream(*chunks: dict[str, Any]) -> list[Step]:
    return [STREAM_HEAD, *map(encode_frame, chunks), STREAM_END]


def build_error_reply(status: int, error: dict[str, Any]) -> list[Step]:
    body = json.dumps({"error": error}).encode()
    head = f"HTTP/1.1 {status} Error\r\nContent-Length: {len(body)}\r\nConnection: close\r\n\r\n"
    return [head.encode() + body]


@dataclass
class Script:
    """The replies to successive calls with `fake_label` set to `label`. The last one repeats."""

    replies: Sequence[Sequence[Step]]
    label: str = field(default_factory=lambda: uuid.uuid4().hex)
    requests: list[dict[str, Any]] = field(default_factory=list)


class ScriptedEngineServer(ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), _Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.scripts: dict[str, Script] = {}

    def add_script(self, *replies: Sequence[Step]) -> Script:
        script = Script(replies)
        self.scripts[script.label] = script
        return script


class _Handler(BaseHTTPRequestHandler):
    server: ScriptedEngineServer

    def do_GET(self) -> None:
        models = b'{"data": [{"id": "x", "owned_by": "testbed-script"}]}'
        body = models if self.path == "/v1/models" else b"{}"
        head = f"HTTP/1.1 200 OK\r\nContent-Length: {len(body)}\r\nConnection: close\r\n\r\n"
        self.wfile.write(head.encode() + body)

    def do_POST(self) -> None:
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        script = self.server.scripts[request.get("fake_label")]
        reply = script.replies[min(len(script.requests), len(script.replies) - 1)]
        script.requests.append(request)
        self.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(ConnectionError):
            for step in reply:
                if step == RESET:
                    linger = struct.pack("ii", 1, 0)
                    self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
                    self.connection.close()
                elif isinstance(step, bytes):
                    self.wfile.write(step)
                else:
                    step()


@contextlib.contextmanager
def serve_scripted_engine() -> Iterator[ScriptedEngineServer]:
    with ScriptedEngineServer() as engine:
        threading.Thread(target=engine.serve_forever, args=(0.05,), daemon=True).start()
        try:
            yield engine
        finally:
            engine.shutdown()
