"""The Responses API's part of the shared handlers."""

import asyncio
import contextlib
import functools
from collections.abc import AsyncIterator

import msgspec
from msgspec.structs import replace

from hearthline.journal.conversations import MAX_COPY_AGE_S, ConversationCopy
from hearthline.journal.records import Outcome, RequestInfo
from hearthline.protocol.errors import Failure, RequestError
from hearthline.registry.key_proofs import KeyProof
from hearthline.registry.routing import Route
from hearthline.router import failures
from hearthline.router.api.accounts import MAX_CONCURRENT_READS
from hearthline.router.api.body_hashes import hash_body
from hearthline.router.api.calls import Call
from hearthline.router.api.connection import Request
from hearthline.router.api.conversations.access import Conversations
from hearthline.router.api.conversations.new_turn import NewTurn
from hearthline.router.api.endpoints import Endpoints, create_interruption_response
from hearthline.router.api.handlers import (
    REQUEST_ID_PATTERN,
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
from hearthline.router.api.parsing import ParsedRequest
from hearthline.router.api.response import Response
from hearthline.router.api.responses.conversations import Conversation
from hearthline.router.api.responses.input_list import ListQuery, render_input_page
from hearthline.router.api.responses.prompt_sizes import PromptSizes, measure_images
from hearthline.router.api.responses.rendering import (
    ResponsesRenderer,
    find_conversation_id,
    render_outcome,
    render_response,
)
from hearthline.router.api.responses.tools import JsonObject
from hearthline.router.api.responses.translation import (
    parse_options,
    translate_request,
)
from hearthline.router.api.submissions import BuildSubmission, ParseResult, Refusal
from hearthline.router.catalogue import Catalogue
from hearthline.router.requests.interfaces import (
    Cursor,
    PartialOutput,
    RequestHandle,
    RequestService,
    Submission,
)
from hearthline.runtime import Runtime

_PARENT_WAIT_S = 0.2
_MAX_ORDINARY_READ_COUNT = MAX_CONCURRENT_READS // 2
_INPUT_NOT_STORED = Failure(
    404, "item_not_found", "The request's input was not stored, as with `store: false`."
)


class CallTurnReader:
    """The reads of one creation request, within its tenant's limits."""

    def __init__(
        self, service: RequestService, request: Request, tenant: str, runtime: Runtime
    ) -> None:
        self.is_flex = False
        self.parent_id: str | None = None
        self.check_budget = request.call.check_budget
        self.get_wall_time = runtime.get_wall_time
        self._service = service
        self._request = request
        self._tenant = tenant
        self._get_time = runtime.get_time
        self._started_at = runtime.get_time()
        self._read_count = 0
        self._own_slots = asyncio.Semaphore(MAX_CONCURRENT_READS)
        """The request's own read slots, with which only other requests' reads can get it refused.
        """

    @property
    def is_rebuilding(self) -> bool:
        """Whether no copy has the history, so that its reads can take longer than a deadline."""
        return self._read_count > _MAX_ORDINARY_READ_COUNT

    def measure_read_s(self) -> float:
        return self._get_time() - self._started_at

    @contextlib.asynccontextmanager
    async def hold_read_slot(self) -> AsyncIterator[None]:
        """Each read of a rebuild has its own timeout, and so follows earlier requests' reads."""
        self._read_count += 1
        if self._read_count == _MAX_ORDINARY_READ_COUNT + 1:
            with contextlib.suppress(RequestError):  # Exempts the call from its own reads' debt.
                self.check_budget()
        async with self._own_slots:
            started_at = self._get_time() if self.is_rebuilding else self._started_at
            async with self._request.call.hold_read_slot(started_at, is_flex=self.is_flex):
                yield

    async def read_state(self, response_id: str) -> PartialOutput | Outcome:
        key = prove_key(self._service, self._request)
        state = await self._service.read_output(self._tenant, response_id, key)
        if isinstance(state, PartialOutput) and response_id == self.parent_id:
            with contextlib.suppress(RequestError):  # It may only await a reader.
                state = await self._service.fetch(self._tenant, response_id, _PARENT_WAIT_S, key)
        hold_state(self._request, state)
        return state

    async def read_copy(self, response_id: str, root_id: str) -> bytes:
        copy, key = ConversationCopy(root_id), prove_key(self._service, self._request)
        content = await self._service.read_conversation(self._tenant, response_id, copy, key)
        self._request.call.hold_outcome(len(content))
        return content

    def write_copies(self, copies: dict[str, ConversationCopy]) -> None:
        if self.measure_read_s() < MAX_COPY_AGE_S:
            key = prove_key(self._service, self._request)
            for response_id, copy in copies.items():
                self._service.write_conversation(self._tenant, response_id, copy, key)


class _Input:
    """A request's body. It stays encoded while the request waits, as `Conversation` explains."""

    def __init__(self, call: Call, reader: CallTurnReader) -> None:
        call.parse_body(functools.partial(self._parse_body, call, reader))

    def decode_fields(self) -> JsonObject:
        return decode_body(self._body) if isinstance(self._body, bytes) else self._body

    def _parse_body(self, call: Call, reader: CallTurnReader, body: bytes) -> None:
        options = parse_options(fields := decode_body(body))
        reader.is_flex = options.service_tier == "flex"
        reader.parent_id = options.previous_response_id
        self.is_streaming = bool(options.stream)
        self.is_truncated = options.truncation == "auto"
        self.is_stored, self.is_prewarm = options.store is not False, options.is_prewarm
        self.conversation_id = options.conversation_id
        self.conversation = Conversation(options.previous_response_id, options.list_items(), reader)
        self.has_reads = self.conversation.has_references or self.conversation_id is not None
        self._body = body if self.has_reads or self.is_truncated else fields


class ResponsesEndpoints(Endpoints):
    """Parses and renders `/v1/responses`, and resolves the turns that a request refers to."""

    path = "/v1/responses"
    deleted_object = "response.deleted"
    streams_failures = True

    def __init__(
        self,
        service: RequestService,
        catalogue: Catalogue,
        runtime: Runtime,
        prompt_sizes: PromptSizes,
        conversations: Conversations,
    ) -> None:
        super().__init__(service, catalogue, runtime)
        self._conversations = conversations
        self._prompt_sizes = prompt_sizes

    def get_routes(self) -> Routes:
        input_path = f"{self.path}/{REQUEST_ID_PATTERN}/input_items"
        return {
            f"{self.path}/input_tokens": {b"POST": self._count_input_tokens},
            **super().get_routes(),
            input_path: {b"GET": self._list_input_items},
        }

    async def _list_input_items(self, request: Request) -> Response:
        tenant, query = authenticate(self._service, request), parse_query(request.query, ListQuery)
        outcome = await self._service.fetch(
            tenant, request.path_parameter, 0, prove_key(self._service, request)
        )
        hold_state(request, outcome)
        if not outcome.conversation_state:
            raise RequestError(_INPUT_NOT_STORED)
        return Response(msgspec.json.encode(render_input_page(outcome, query)))

    async def _count_input_tokens(self, request: Request) -> Response:
        call, tenant = request.call, authenticate(self._service, request)
        reader = CallTurnReader(self._service, request, tenant, self._runtime)
        own_input = _Input(call, reader)
        turn = self._open_turn(request, reader, own_input)
        items = await _resolve_items(own_input, turn)
        parsed = call.run_parser(lambda: self._translate_input(own_input.decode_fields(), items))
        if own_input.is_truncated:
            await self._prompt_sizes.truncate_messages(call, parsed)
        count = await self._prompt_sizes.count_input_tokens(call, parsed)
        fields = {"object": "response.input_tokens", "input_tokens": count}
        return Response(msgspec.json.encode(fields))

    async def _parse_request(
        self, request: Request, tenant: str, build: BuildSubmission
    ) -> ParseResult:
        call, reader = request.call, CallTurnReader(self._service, request, tenant, self._runtime)
        own_input = _Input(call, reader)
        conversation, turn = own_input.conversation, self._open_turn(request, reader, own_input)
        listed_turn = turn if own_input.is_stored else None
        if listed_turn:
            request.handle_acceptance = listed_turn.begin_turn
        try:
            items = await _resolve_items(own_input, turn, is_listed=bool(listed_turn))
            kept_messages = await self._truncate_input(call, reader, own_input, items)
        except RequestError as error:
            failure = failures.create_client_error(error.failure, self._runtime.add_jitter).failure
            hashes = call.run_parser(lambda: hash_body(self.path, own_input.decode_fields()))
            route = Route(metro=conversation.metro)
            return Refusal(failure, hashes, route, own_input.is_streaming)

        def build_submission() -> ParseResult:
            parsed = self._translate_input(fields := own_input.decode_fields(), items)
            if kept_messages:
                parsed.chat_fields["messages"] = kept_messages
            if conversation.metro and self._service.select_turn_metro(
                tenant, self._catalogue.resolve_alias(parsed.options.model), conversation.metro
            ):
                parsed.metro = conversation.metro
            if parsed.options.store is not False:
                parsed.conversation_state = conversation.encode_turn()
            return build(fields, parsed)

        result = call.run_parser(build_submission)
        if kept_messages and not isinstance(result, Refusal):
            prompt = result[0].prompt
            if prompt.features.media_count:
                min_pixel_count, _ = call.run_parser(lambda: measure_images(kept_messages))
                request.truncated_prompt = replace(prompt, body=b"", prefixes=[]), min_pixel_count
        if own_input.has_reads and not isinstance(result, Refusal):
            submission, is_streaming = result
            if listed_turn:
                is_held = submission.idempotency_key is None
                submission = replace(submission, is_held=is_held, names_conversation=True)
                result = submission, is_streaming
            has_copies = submission.conversation_state and not turn
            copies = {
                key: ConversationCopy(
                    conversation.root_id, content, conversation.find_copy_expiry(key)
                )
                for key, content in (conversation.encode_copies() if has_copies else {}).items()
            }
            copied_bytes = sum(len(each.content) for each in copies.values())
            call.replace_held_bytes(len(submission.prompt.body) + copied_bytes)

            async def write_copies(_: RequestHandle) -> None:
                reader.write_copies(copies)

            if reader.is_rebuilding:  # After a refusal, a retry must not repeat those reads.
                reader.write_copies(copies)
                if not (submission.deadline_ms or submission.is_flex):
                    result = _extend_deadline(result[0], reader.measure_read_s()), is_streaming
            elif copies:
                request.handle_acceptance = write_copies
        return result

    async def _handle_create(self, request: Request) -> Response | None:
        response = await super()._handle_create(request)
        if isinstance(outcome := request.ending, Outcome):
            if response and _is_undelivered(outcome):
                failure = failures.ROUTER_STALLED
                raise failures.create_client_error(failure, self._runtime.add_jitter)
            prompt = request.truncated_prompt
            has_overflowed = prompt and self._prompt_sizes.record_outcome(*prompt, outcome)
            if response and has_overflowed and not outcome.info.idempotency_hash:
                response.headers["x-should-retry"] = "true"
        return (
            await self._prepare_response(request, response, is_replay=False) if response else None
        )

    async def _handle_retrieve(self, request: Request) -> Response | None:
        response = await super()._handle_retrieve(request)
        return await self._prepare_response(request, response, is_replay=True) if response else None

    async def _handle_cancel(self, request: Request) -> Response:
        response = await super()._handle_cancel(request)
        return await self._prepare_response(request, response, is_replay=True)

    async def _prepare_response(
        self, request: Request, response: Response, *, is_replay: bool
    ) -> Response:
        if not (response.delivery and response.delivery[1].is_complete):
            return response
        info = response.delivery[0]
        try:
            await self._prepare_completion(request, info, is_replay=is_replay)
        except RequestError as error:
            return create_interruption_response(error.failure, info)
        return response

    async def _prepare_completion(
        self, request: Request, info: RequestInfo, *, is_replay: bool
    ) -> None:
        """Append the turn to its conversation.

        A turn completes only once its conversation has it. A fetch must not depend on that.
        """
        if conversation_id := find_conversation_id(info):
            access = self._conversations.open_conversation(request, conversation_id)
            await access.append_turn(info.request_id, is_required=not is_replay)

    def _open_turn(
        self, request: Request, reader: CallTurnReader, own_input: _Input
    ) -> NewTurn | None:
        if own_input.conversation_id is None:
            return None
        access = self._conversations.open_conversation(request, own_input.conversation_id)
        return NewTurn(
            self._service,
            request,
            reader,
            access,
            own_input.conversation,
            is_prewarm=own_input.is_prewarm,
        )

    async def _truncate_input(
        self, call: Call, reader: CallTurnReader, own_input: _Input, items: list[JsonObject]
    ) -> list[JsonObject] | None:
        """Return the messages that fit. A read slot bounds the decoded bodies that wait."""
        if not own_input.is_truncated:
            return None
        async with reader.hold_read_slot():
            parsed = call.run_parser(
                lambda: self._translate_input(own_input.decode_fields(), items)
            )
            await self._prompt_sizes.truncate_messages(call, parsed)
        messages: list[JsonObject] = parsed.chat_fields["messages"]
        return messages

    def _translate_input(self, fields: JsonObject, items: list[JsonObject]) -> ParsedRequest:
        options = parse_options(fields)
        sampling = self._catalogue.get_sampling(options.model)
        return translate_request(fields, options, items, sampling)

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
        """Return the request's outcome or its current state.

        Clients poll this until `status` is final, so it answers 200 in every state.
        """
        try:
            return await self._service.fetch(tenant, request_id, wait_s, key)
        except RequestError as error:
            if error.failure.code != failures.PENDING.code:
                raise
        return await self._service.describe(tenant, request_id, key=key, is_poll=True)

    async def _create_fetch_response(self, state: RequestInfo | Outcome) -> Response:
        return await self._create_state_response(state)


def _is_undelivered(outcome: Outcome) -> bool:
    """Return whether a turn was cancelled because its owner could not reach the waiting call."""
    info, failure = outcome.info, outcome.failure
    is_client_gone = failure is not None and failure.message == failures.CLIENT_GONE.message
    return is_client_gone and info.is_turn and not info.idempotency_hash


def _extend_deadline(submission: Submission, read_s: float) -> Submission:
    """Add the time in which a history was rebuilt to the default deadline, like a long prefill."""
    received_at = submission.received_at + read_s
    return replace(submission, received_at=received_at, history_ms=round(1000 * read_s))


async def _resolve_items(
    own_input: _Input, turn: NewTurn | None, *, is_listed: bool = False
) -> list[JsonObject]:
    stored_items = await turn.read_history(is_listed=is_listed) if turn else []
    return await own_input.conversation.resolve_items(stored_items)
