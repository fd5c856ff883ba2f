"""The Responses API's part of the shared handlers."""

import asyncio
import contextlib
import functools
from collections.abc import AsyncIterator
from typing import Any

import msgspec

from hearthline.journal.conversations import MAX_COPY_AGE_S, ConversationCopy
from hearthline.journal.records import Outcome, RequestInfo
from hearthline.protocol.errors import Failure, RequestError
from hearthline.registry.key_proofs import KeyProof
from hearthline.registry.routing import Route
from hearthline.router import failures
from hearthline.router.api.accounts import MAX_CONCURRENT_READS
from hearthline.router.api.body_hashes import hash_body
from hearthline.router.api.connection import Request
from hearthline.router.api.endpoints import (
    REQUEST_ID_PATTERN,
    BuildSubmission,
    Endpoints,
    ParseResult,
    Refusal,
    Routes,
    authenticate,
    hold_state,
    prove_key,
)
from hearthline.router.api.inputs import (
    RetrieveQuery,
    decode_body,
    parse_query,
)
from hearthline.router.api.response import Response
from hearthline.router.api.responses.conversations import Conversation
from hearthline.router.api.responses.input_list import ListQuery, render_input_page
from hearthline.router.api.responses.rendering import (
    ResponsesRenderer,
    render_outcome,
    render_response,
)
from hearthline.router.api.responses.tools import JsonObject
from hearthline.router.api.responses.translation import (
    parse_options,
    translate_request,
)
from hearthline.router.requests.interfaces import Cursor, PartialOutput, RequestService
from hearthline.runtime import Runtime

_INPUT_NOT_STORED = Failure(
    404, "item_not_found", "The request's input was not stored, as with `store: false`."
)


class _TurnReader:
    """The reads of one creation request, within its tenant's limits."""

    def __init__(
        self, service: RequestService, request: Request, tenant: str, runtime: Runtime
    ) -> None:
        self.is_flex = False
        self.get_wall_time = runtime.get_wall_time
        self._service = service
        self._request = request
        self._tenant = tenant
        self._get_time = runtime.get_time
        self._started_at = runtime.get_time()
        self._own_slots = asyncio.Semaphore(MAX_CONCURRENT_READS)
        """With these, only other requests' reads can get this request refused."""

    @contextlib.asynccontextmanager
    async def hold_read_slot(self) -> AsyncIterator[None]:
        call = self._request.call
        async with self._own_slots, call.hold_read_slot(self._started_at, is_flex=self.is_flex):
            yield

    async def read_state(self, response_id: str) -> PartialOutput | Outcome:
        key = prove_key(self._service, self._request)
        state = await self._service.read_output(self._tenant, response_id, key)
        hold_state(self._request, state)
        return state

    async def read_copy(self, response_id: str, root_id: str) -> bytes:
        copy, key = ConversationCopy(root_id), prove_key(self._service, self._request)
        content = await self._service.read_conversation(self._tenant, response_id, copy, key)
        self._request.call.hold_outcome(len(content))
        return content

    def write_copies(self, root_id: str, contents: dict[str, bytes]) -> None:
        if self._get_time() - self._started_at < MAX_COPY_AGE_S:
            for response_id, content in contents.items():
                copy, key = (
                    ConversationCopy(root_id, content),
                    prove_key(self._service, self._request),
                )
                self._service.write_conversation(self._tenant, response_id, copy, key)


class ResponsesEndpoints(Endpoints):
    path = "/v1/responses"
    deleted_object = "response.deleted"

    def get_routes(self) -> Routes:
        input_path = f"{self.path}/{REQUEST_ID_PATTERN}/input_items"
        return super().get_routes() | {input_path: {b"GET": self._list_input_items}}

    async def _list_input_items(self, request: Request) -> Response:
        tenant, query = authenticate(self._service, request), parse_query(request.query, ListQuery)
        outcome = await self._service.fetch(
            tenant, request.path_parameter, 0, prove_key(self._service, request)
        )
        hold_state(request, outcome)
        if not outcome.history:
            raise RequestError(_INPUT_NOT_STORED)
        return Response(msgspec.json.encode(render_input_page(outcome, query)))

    async def _parse_request(
        self, request: Request, tenant: str, build: BuildSubmission
    ) -> ParseResult:
        call, reader = request.call, _TurnReader(self._service, request, tenant, self._runtime)

        def parse_body(body: bytes) -> tuple[Conversation, bytes | dict[str, Any]]:
            """The body stays encoded while other responses are read, as `Conversation` explains."""
            options = parse_options(fields := decode_body(body))
            reader.is_flex = options.service_tier == "flex"
            parent_id, items = options.previous_response_id, options.list_items()
            conversation = Conversation(parent_id, items, reader)
            return conversation, body if conversation.has_references else fields

        conversation, body = call.parse_body(parse_body)
        items: list[JsonObject] | Failure
        try:
            items = await conversation.resolve_items()
        except RequestError as error:
            items = failures.create_client_error(error.failure, self._runtime.add_jitter).failure

        def build_submission() -> ParseResult:
            fields = decode_body(body) if isinstance(body, bytes) else body
            options = parse_options(fields)
            if isinstance(items, Failure):
                route = Route(metro=conversation.metro)
                return Refusal(items, hash_body(self.path, fields), route, bool(options.stream))
            sampling = self._catalogue.get_sampling(options.model)
            parsed = translate_request(fields, options, items, sampling)
            metro = None
            if conversation.metro:
                metro = self._service.select_turn_metro(tenant, options.model, conversation.metro)
            parsed.metro = conversation.metro if metro else None
            if options.store is not False:
                parsed.history = conversation.encode_turn()
            return build(fields, parsed)

        result = call.run_parser(build_submission)
        if conversation.has_references and not isinstance(result, Refusal):
            submission, _ = result
            copies = conversation.encode_copies() if submission.history else {}
            call.replace_held_bytes(len(submission.prompt.body) + sum(map(len, copies.values())))
            request.handle_acceptance = functools.partial(
                reader.write_copies, conversation.root_id, copies
            )
        return result

    def _create_cursor(self, query: RetrieveQuery) -> Cursor:
        return Cursor(query.attempt)

    def _create_renderer(
        self, request: Request, info: RequestInfo, starting_after: int
    ) -> ResponsesRenderer:
        return ResponsesRenderer(info, starting_after)

    async def _encode_completion(self, outcome: Outcome) -> bytes:
        return msgspec.json.encode(await render_outcome(outcome))

    async def _encode_state(self, state: RequestInfo | Outcome) -> bytes:
        if isinstance(state, Outcome):
            return await self._encode_completion(state)
        return msgspec.json.encode(render_response(state))

    async def _fetch_state(
        self, tenant: str, request_id: str, wait_s: float, key: KeyProof
    ) -> RequestInfo | Outcome:
        """Clients poll this until `status` is final, so it answers 200 in every state."""
        try:
            return await self._service.fetch(tenant, request_id, wait_s, key)
        except RequestError as error:
            if error.failure.code != failures.PENDING.code:
                raise
        return await self._service.describe(tenant, request_id, key=key, is_poll=True)

    async def _create_fetch_response(self, state: RequestInfo | Outcome) -> Response:
        return await self._create_state_response(state)
