"""Routes each admitted call of the public port to its handler, and sends errors as responses."""

import logging
import re

from hearthline.protocol.errors import Failure, RequestError
from hearthline.router import failures
from hearthline.router.api.chat import ChatEndpoints
from hearthline.router.api.connection import Request
from hearthline.router.api.conversations.access import Conversations
from hearthline.router.api.conversations.endpoints import ConversationEndpoints
from hearthline.router.api.cors import build_preflight_headers
from hearthline.router.api.errors import INTERNAL_ERROR, qualify_busy_reply
from hearthline.router.api.gate import Gate
from hearthline.router.api.handlers import REQUEST_ID_PATTERN, Handler, Routes
from hearthline.router.api.messages import parse_target
from hearthline.router.api.models import ModelEndpoints
from hearthline.router.api.response import Response, create_error_response
from hearthline.router.api.responses.endpoints import ResponsesEndpoints
from hearthline.router.api.responses.prompt_sizes import PromptSizes
from hearthline.router.api.tracing.tracer import Tracer
from hearthline.router.catalogue import Catalogue
from hearthline.runtime import Runtime

_INVALID_TARGET = Failure(400, "invalid_request", "The request's target is not a valid URL.")
_BUSY_CODES = "fleet_busy", "rate_limit_exceeded"
_logger = logging.getLogger(__name__)


class Application:
    def __init__(self, gate: Gate, catalogue: Catalogue, runtime: Runtime) -> None:
        self._gate = gate
        self._add_jitter = runtime.add_jitter
        self._prompt_sizes = PromptSizes(catalogue)
        chat = ChatEndpoints(gate.service, catalogue, runtime)
        conversations = Conversations(gate.service, runtime)
        conversation_endpoints = ConversationEndpoints(gate.service, runtime, conversations)
        responses = ResponsesEndpoints(
            gate.service, catalogue, runtime, self._prompt_sizes, conversations
        )
        self.endpoints = {chat.path: chat, responses.path: responses}
        routes: Routes = {
            **chat.get_routes(),
            **responses.get_routes(),
            **ModelEndpoints(gate.service, catalogue, int(runtime.get_wall_time())).get_routes(),
            **conversation_endpoints.get_routes(),
        }
        for path, endpoints in self.endpoints.items():
            handlers = routes[f"{path}/{REQUEST_ID_PATTERN}"]
            handlers[b"DELETE"] = conversation_endpoints.wrap_deletion(
                handlers[b"DELETE"], endpoints.deleted_object
            )
        self._routes: list[tuple[re.Pattern[str], dict[bytes, Handler]]] = []
        self._literal_routes: dict[bytes, dict[bytes, Handler]] = {}
        self.add_routes(routes)

    def add_routes(self, routes: Routes) -> None:
        self._routes += [(re.compile(pattern), handlers) for pattern, handlers in routes.items()]
        self._literal_routes |= {path.encode(): routes[path] for path in routes if "(" not in path}

    def trace_creations(self, tracer: Tracer) -> None:
        for path in (ChatEndpoints.path, ResponsesEndpoints.path):
            handlers = self._literal_routes[path.encode()]
            handlers[b"POST"] = tracer.wrap_handler(handlers[b"POST"])

    def close(self) -> None:
        self._prompt_sizes.close()

    async def serve_request(self, request: Request) -> None:
        """Write the whole response within a bounded time, and then free the call's resources."""
        self._gate.stream_results.running_calls[request.call] = request.progress
        try:
            try:
                response = await self._find_handler(request)(request)
                if response and request.call.head.method == b"GET":
                    request.call.hold_reply(len(response.body))
            except RequestError as error:
                failure = request.progress.ending = error.failure
                if failure.code in _BUSY_CODES:
                    failure = failures.create_client_error(failure, self._add_jitter).failure
                response = create_error_response(
                    qualify_busy_reply(failure, request.call.head.headers)
                )
            except ConnectionError:
                raise
            except Exception:
                _logger.exception("request handler failed")
                may_retry = request.call.head.method != b"POST"
                response = create_error_response(INTERNAL_ERROR, may_retry=may_retry)
                request.progress.ending = INTERNAL_ERROR
            finally:
                request.handle_acceptance = None  # It refers to `request`.
                self._gate.stream_results.finish_call(request.call, self._gate.get_time())
            if response:
                await request.writer.send_response(response)
                request.call.charge_status(response.status)
        except ConnectionError:
            request.connection.abort()
        except Exception:
            request.connection.abort()
            raise
        else:
            request.connection.finish_call(request)

    def _find_handler(self, request: Request) -> Handler:
        """Return the request's handler, and set its `query` and `path_parameter`."""
        head = request.call.head
        if handler := self._literal_routes.get(head.target, {}).get(head.method):
            return handler
        if head.method == b"OPTIONS" and b"origin" in head.headers:
            return self._answer_preflight
        path, request.query = parse_target(head.target)
        if not path:
            raise RequestError(_INVALID_TARGET)
        for pattern, handlers in self._routes:
            if match := pattern.fullmatch(path):
                request.path_parameter = match[pattern.groups]
                return handlers.get(head.method) or _create_method_refusal(handlers)
        raise RequestError(Failure(404, "not_found", f"There is no resource at {path[:200]!r}."))

    async def _answer_preflight(self, request: Request) -> Response:
        headers = build_preflight_headers(request.call.head.headers, self._gate.cors_origins)
        return Response(b"", 204, headers)


def _create_method_refusal(handlers: dict[bytes, Handler]) -> Handler:
    async def refuse_method(request: Request) -> Response:
        allowed_methods = b",".join(sorted(handlers)).decode()
        message = f"{request.call.head.method.decode()} is not allowed here. Use {allowed_methods}."
        response = create_error_response(Failure(405, "method_not_allowed", message))
        response.headers["Allow"] = allowed_methods
        return response

    return refuse_method
