"""The aiohttp application of the public port."""

import logging
from typing import Any

from aiohttp import web
from aiohttp.typedefs import Handler

from hearthline.protocol.errors import Failure, RequestError
from hearthline.router import failures
from hearthline.router.api.chat import ChatEndpoints
from hearthline.router.api.connection import get_connection
from hearthline.router.api.cors import answer_preflight, build_cors_headers
from hearthline.router.api.endpoints import authenticate
from hearthline.router.api.errors import INTERNAL_ERROR, create_error_response, is_safe_to_log
from hearthline.router.api.event_stream import write_body_end
from hearthline.router.api.gate import Gate
from hearthline.router.api.responses.endpoints import ResponsesEndpoints
from hearthline.router.catalogue import Catalogue
from hearthline.router.requests.interfaces import RequestService
from hearthline.runtime import Runtime

_GATE = web.AppKey("gate", Gate)
_logger = logging.getLogger(__name__)


def create_application(gate: Gate, catalogue: Catalogue, runtime: Runtime) -> web.Application:
    """Return the handlers behind `ClientConnection`. They need `handler_cancellation=True`."""

    async def add_headers(request: web.Request, response: web.StreamResponse) -> None:
        if request.transport and (call := get_connection(request).call):
            response.headers.update(gate.service.get_rate_limit_headers(call.tenant))
        if gate.cors_origins:
            origin = request.headers.get("Origin", "")
            response.headers.update(build_cors_headers(origin, gate.cors_origins))
        if gate.service.is_draining:
            response.headers["Connection"] = "close"
            response.force_close()

    _logger.addFilter(is_safe_to_log)
    application = web.Application(
        middlewares=[_send_response], handler_args={"auto_decompress": False, "logger": _logger}
    )
    application[_GATE] = gate
    application.on_response_prepare.append(add_headers)
    application.add_routes(ChatEndpoints(gate.service, catalogue, runtime).get_routes())
    application.add_routes(ResponsesEndpoints(gate.service, catalogue, runtime).get_routes())
    application.add_routes(_ModelEndpoints(gate.service, catalogue, runtime).get_routes())
    return application


class _ModelEndpoints:
    def __init__(self, service: RequestService, catalogue: Catalogue, runtime: Runtime) -> None:
        self._service = service
        self._catalogue = catalogue
        self._started_at = int(runtime.get_wall_time())

    def get_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/models", self._handle_list_models),
            web.get("/v1/models/{model:.+}", self._handle_retrieve_model),
        ]

    async def _handle_list_models(self, request: web.Request) -> web.Response:
        authenticate(self._service, request)
        models = [self._render_model(name) for name in self._catalogue.list_names()]
        return web.json_response({"object": "list", "data": models})

    async def _handle_retrieve_model(self, request: web.Request) -> web.Response:
        authenticate(self._service, request)
        name, names = request.match_info["model"], self._catalogue.list_names()
        if name not in names:
            raise RequestError(failures.describe_unknown_model(name, names))
        return web.json_response(self._render_model(name))

    def _render_model(self, name: str) -> dict[str, Any]:
        return {
            "id": name,
            "object": "model",
            "created": self._started_at,
            "owned_by": "system",
            "context_length": self._catalogue.get_context_tokens(name),
            "capabilities": self._catalogue.get_model(name).capabilities,
        }


@web.middleware
async def _send_response(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Write the whole response within a bounded time, and then free the call's resources."""
    try:
        connection = get_connection(request)
        try:
            response: web.StreamResponse
            if request.method == "OPTIONS" and "Origin" in request.headers:
                response = answer_preflight(request, request.app[_GATE].cors_origins)
            else:
                response = await handler(request)
        except ConnectionError:
            raise
        except Exception as error:
            response = _convert_error(request, error)
        if not response.prepared:
            await response.prepare(request)
            await write_body_end(request, response, b"")
            if isinstance(response, web.Response):
                response.body = None  # aiohttp keeps an idle connection's last response.
    except ConnectionError:
        if request.transport:
            request.transport.abort()
        # The client is gone. aiohttp logs an exception, but silently drops a response.
        return web.Response(status=499)
    connection.finish_call(response.status, is_keep_alive=bool(response.keep_alive))
    return response


def _convert_error(request: web.Request, error: Exception) -> web.Response:
    if isinstance(error, RequestError):
        return create_error_response(error.failure)
    if isinstance(error, web.HTTPNotFound):
        message = f"There is no resource at {request.path[:200]!r}."
        return create_error_response(Failure(404, "not_found", message))
    if isinstance(error, web.HTTPMethodNotAllowed):
        message = f"{request.method} is not allowed here. Use {error.headers['Allow']}."
        response = create_error_response(Failure(405, "method_not_allowed", message))
        response.headers["Allow"] = error.headers["Allow"]
        return response
    _logger.error("request handler failed", exc_info=error)
    return create_error_response(INTERNAL_ERROR, may_retry=request.method != "POST")
