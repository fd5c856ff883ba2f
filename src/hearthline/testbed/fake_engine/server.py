"""The HTTP endpoints of the fake engine."""

import asyncio
import contextlib
import os
from collections.abc import AsyncIterator
from http import HTTPStatus
from pathlib import Path
from typing import Annotated

import msgspec

from hearthline.config import Config, ConfigError
from hearthline.testbed.fake_engine.completions import ChatRequest, Response
from hearthline.testbed.fake_engine.config import FakeEngineConfig
from hearthline.testbed.fake_engine.engine import Engine
from hearthline.testbed.fake_engine.gpu import Run
from hearthline.testbed.http_server import Connection, Request, RequestHandler, serve_http
from hearthline.testbed.record_file import open_record_writer

MAX_QUEUED_RUNS = 4096
_METRICS_TEMPLATE = b"# TYPE fake_engine_active_requests gauge\nfake_engine_active_requests %d\n"


class SlotLimit(Config, frozen=True):
    """The body of `PUT /slot-limit`, which drains an engine fully or in part.

    Only the peers' testbed uses it. A node agent treats the engine as any real one.
    """

    slots: Annotated[int, msgspec.Meta(ge=0)]
    """The new limit. With 0, `/health` and new requests get 503."""
    grace_s: Annotated[float, msgspec.Meta(ge=0, le=3600)] = 0.0
    """Runs beyond the limit are aborted after this time."""


class _Endpoints:
    def __init__(self, config: FakeEngineConfig, engine: Engine) -> None:
        self._config = config
        self._engine = engine
        self._handlers: dict[tuple[str, str], RequestHandler] = {
            ("POST", "/v1/chat/completions"): self._create_completion,
            ("GET", "/v1/models"): self._list_models,
            ("GET", "/health"): self._get_health,
            ("GET", "/stats"): self._get_stats,
            ("GET", "/metrics"): self._get_metrics,
            ("PUT", "/slot-limit"): self._set_slot_limit,
        }

    def handle_request(self, request: Request, connection: Connection) -> None:
        if handler := self._handlers.get((request.method, request.path)):
            handler(request, connection)
        else:
            message = f"no endpoint for {request.method} {request.path}"
            connection.send_error(HTTPStatus.NOT_FOUND, message, type="not_found_error")

    def _create_completion(self, request: Request, connection: Connection) -> None:
        chat = msgspec.json.decode(request.body, type=ChatRequest)
        prompt, context_tokens = chat.build_prompt(), self._config.context_tokens
        if prompt.token_count >= context_tokens:
            connection.send_error(
                HTTPStatus.BAD_REQUEST,
                f"request ({prompt.token_count} tokens) exceeds the available context size"
                f" ({context_tokens} tokens)",
                type="exceed_context_size_error",
                n_prompt_tokens=prompt.token_count,
                n_ctx=context_tokens,
            )
        elif self._engine.slot_limit == 0:
            _send_unavailable(connection, "the slot limit is 0")
        elif self._engine.stats.active >= self._config.slots + MAX_QUEUED_RUNS:
            _send_unavailable(connection, f"the queue is full ({MAX_QUEUED_RUNS} requests)")
        else:
            output_tokens, finish_reason = chat.plan_output(context_tokens - prompt.token_count)
            response = Response(chat, self._config.model, connection)
            self._engine.start_run(Run(prompt, output_tokens), finish_reason, chat.user, response)

    def _list_models(self, request: Request, connection: Connection) -> None:
        model = {"id": self._config.model, "object": "model", "created": 0, "owned_by": "testbed"}
        connection.send_json(HTTPStatus.OK, {"object": "list", "data": [model]})

    def _get_health(self, request: Request, connection: Connection) -> None:
        if self._engine.slot_limit == 0:
            _send_unavailable(connection, "the slot limit is 0")
        else:
            connection.send_json(HTTPStatus.OK, {"status": "ok"})

    def _get_stats(self, request: Request, connection: Connection) -> None:
        connection.send_json(HTTPStatus.OK, self._engine.stats)

    def _get_metrics(self, request: Request, connection: Connection) -> None:
        body = _METRICS_TEMPLATE % self._engine.stats.active
        connection.send_response(HTTPStatus.OK, b"text/plain; version=0.0.4", body)

    def _set_slot_limit(self, request: Request, connection: Connection) -> None:
        limit = msgspec.json.decode(request.body, type=SlotLimit)
        engine = self._engine
        engine.set_slot_limit(limit.slots)
        # A later, higher limit spares the runs. A later, lower one has its own grace period.
        asyncio.get_running_loop().call_later(
            limit.grace_s, lambda: engine.abort_excess_runs(max(limit.slots, engine.slot_limit))
        )
        connection.send_json(HTTPStatus.OK, limit)


def _send_unavailable(connection: Connection, message: str) -> None:
    connection.send_error(HTTPStatus.SERVICE_UNAVAILABLE, message, type="unavailable_error")


def _write_pid_file(path: Path) -> None:
    partial_path = path.with_name(f"{path.name}.partial")
    try:
        partial_path.write_text(f"{os.getpid()}\n")
        partial_path.replace(path)
    except OSError as error:
        raise ConfigError(f"cannot write pid_path: {error}") from error


@contextlib.asynccontextmanager
async def serve_engine(config: FakeEngineConfig) -> AsyncIterator[str]:
    """Serve while the context is open, and yield the base URL. Engines may share a loop."""
    with open_record_writer(config.log_path) as write_record:
        engine = Engine(config, write_record)
        async with serve_http(config.listen, _Endpoints(config, engine).handle_request) as url:
            if config.pid_path:
                _write_pid_file(config.pid_path)
            try:
                yield url
            finally:
                engine.set_slot_limit(0)
                engine.abort_excess_runs(0)
                if config.pid_path:
                    config.pid_path.unlink(missing_ok=True)
