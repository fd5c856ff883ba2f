"""The aiohttp application of the public port."""

import logging
from typing import Any

from aiohttp import web
from aiohttp.typedefs import Handler

from hearthline.protocol.errors import Failure, RequestError
from hearthline.router import failures
from hearthline.router.api.chat import ChatEndpoints
from hearthline.router.api.endpoints import authenticate
from hearthline.router.api.errors import INTERNAL_ERROR, create_error_response, is_safe_to_log
from hearthline.router.api.event_stream import WRITE_BUFFER_BYTES, write_body_end
from hearthline.router.api.inputs import MAX_BODY_BYTES
from hearthline.router.api.responses.endpoints import ResponsesEndpoints
from hearthline.router.requests.interfaces import RequestService
from hearthline.runtime import Runtime

_logger = logging.getLogger(__name__)


def create_application(service: RequestService, runtime: Runtime) -> web.Application:
    """Return the public API. Run it with `handler_cancellation=True`, to detect disconnects."""
    _logger.addFilter(is_safe_to_log)
    application = web.Application(
        middlewares=[_send_response],
        client_max_size=MAX_BODY_BYTES,
        # aiohttp would also inflate the bodies that it discards after a 401 or a 413.
        handler_args={"auto_decompress": False, "logger": _logger},
    )
    application.add_routes(ChatEndpoints(service, runtime).get_routes())
    application.add_routes(ResponsesEndpoints(service, runtime).get_routes())
    application.add_routes(_StatusEndpoints(service, runtime).get_routes())
    return application


class _StatusEndpoints:
    def __init__(self, service: RequestService, runtime: Runtime) -> None:
        self._service = service
        self._started_at = int(runtime.get_wall_time())

    def get_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/models", self._handle_list_models),
            web.get("/v1/models/{model:.+}", self._handle_retrieve_model),
            web.get("/healthz", self._handle_liveness),
            web.get("/readyz", self._handle_readiness),
        ]

    async def _handle_list_models(self, request: web.Request) -> web.Response:
        authenticate(self._service, request)
        models = [self._render_model(model) for model in self._service.list_models()]
        return web.json_response({"object": "list", "data": models})

    async def _handle_retrieve_model(self, request: web.Request) -> web.Response:
        authenticate(self._service, request)
        model = request.match_info["model"]
        models = self._service.list_models()
        if model not in models:
            raise RequestError(failures.describe_unknown_model(model, models))
        return web.json_response(self._render_model(model))

    async def _handle_liveness(self, request: web.Request) -> web.Response:
        return web.json_response({"status": "ok"})

    async def _handle_readiness(self, request: web.Request) -> web.Response:
        if not self._service.is_ready:
            raise RequestError(failures.NOT_READY)
        return web.json_response({"status": "ready"})

    def _render_model(self, model: str) -> dict[str, Any]:
        return {"id": model, "object": "model", "created": self._started_at, "owned_by": "system"}


@web.middleware
async def _send_response(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Turn every exception into a JSON error, and bound the time to send a large body."""
    try:
        response = await handler(request)
        if not response.prepared and (response.content_length or 0) > WRITE_BUFFER_BYTES:
            await response.prepare(request)
            await write_body_end(request, response, b"")
        return response
    except RequestError as error:
        return create_error_response(error.failure)
    except web.HTTPNotFound:
        message = f"There is no resource at {request.path[:200]!r}."
        return create_error_response(Failure(404, "not_found", message))
    except web.HTTPMethodNotAllowed as error:
        message = f"{request.method} is not allowed here. Use {error.headers['Allow']}."
        response = create_error_response(Failure(405, "method_not_allowed", message))
        response.headers["Allow"] = error.headers["Allow"]
        return response
    except ConnectionError:
        # The client is gone. aiohttp logs an exception, but silently drops a response.
        return web.Response(status=499)
    except Exception:
        _logger.exception("request handler failed")
        return create_error_response(INTERNAL_ERROR, may_retry=request.method != "POST")
