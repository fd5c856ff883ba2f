"""The HTTP handlers that Chat Completions and Responses share."""

import abc
import dataclasses
import functools
import logging
from collections.abc import Awaitable, Callable
from typing import Any, NamedTuple, NotRequired, TypeAlias, TypedDict

import msgspec
from msgspec.structs import replace

from hearthline.journal.records import Mode, Outcome, Prompt, Receipt, RequestInfo
from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.events import get_event_size
from hearthline.registry.key_proofs import KeyProof
from hearthline.registry.routing import Route, build_route
from hearthline.router import failures
from hearthline.router.admission.control import check_context
from hearthline.router.api import inputs
from hearthline.router.api.body_hashes import BodyHashes, hash_body
from hearthline.router.api.connection import Request
from hearthline.router.api.errors import INTERNAL_ERROR, attribute_failure
from hearthline.router.api.event_stream import EventStream, Renderer, TokenOffsets
from hearthline.router.api.parsing import ParsedRequest, build_engine_request, limit_to_prefill
from hearthline.router.api.response import Response, create_error_response
from hearthline.router.api.timing import format_server_timing
from hearthline.router.catalogue import Catalogue
from hearthline.router.placement.prompts import build_prompt
from hearthline.router.requests.deliveries import (
    build_receipt,
    build_stream_receipt,
    is_stream_broken,
)
from hearthline.router.requests.interfaces import (
    Cursor,
    PartialOutput,
    RequestHandle,
    RequestService,
    Submission,
    get_info,
)
from hearthline.router.requests.readers import write_new_events
from hearthline.router.requests.token_estimates import estimate_output_tokens
from hearthline.runtime import Runtime
from hearthline.standby.table import ResumeCall


class Refusal(NamedTuple):
    """A refusal that depends on the catalogue or stored responses, so a repeat must not get it."""

    failure: Failure
    hashes: BodyHashes
    route: Route
    is_streaming: bool


class _Message(TypedDict):
    """What `build_route` reads."""

    role: str
    content: NotRequired[str | list[dict[str, Any]] | None]


ParseResult: TypeAlias = tuple[Submission, bool] | Refusal
"""The submission, and whether the client asked for a stream."""
BuildSubmission: TypeAlias = Callable[[dict[str, Any], ParsedRequest], ParseResult]
Handler: TypeAlias = Callable[[Request], Awaitable[Response | None]]
"""Returns None if it has written a stream."""
Routes: TypeAlias = dict[str, dict[bytes, Handler]]
"""Handlers by the path's regular expression, whose group is `path_parameter`, and by method."""

REQUEST_ID_PATTERN = "([A-Za-z0-9._~-]{1,200})"
_REPLAY_HEADERS = (b"authorization", b"x-stainless-helper-method")
"""The headers on which a stream's frames depend."""
_EVENT_BYTES = 100
"""The memory and the rendering time of an event, as that of so many bytes of text."""
_MAX_PROMPT_BYTES = 4 * inputs.MAX_BODY_BYTES
_MAX_STORED_INPUT_BYTES = 3 * inputs.MAX_BODY_BYTES // 2
"""The limit on stored input.

With a prompt or an output, it must fit `MAX_FRAME_BYTES`, or a shared link would close.
"""
_ENCODING_TOO_LARGE = Failure(
    413,
    "request_too_large",
    f"After it is encoded again, the request exceeds {_MAX_PROMPT_BYTES} bytes for the engine "
    f"or {_MAX_STORED_INPUT_BYTES} bytes of stored input.",
)
_UNFRAMED_STREAM = Failure(
    400,
    "unsupported_parameter",
    "A stream needs HTTP/1.1: over HTTP/1.0 a broken one would look complete. "
    "Check the HTTP version of any proxy.",
    "stream",
)
_logger = logging.getLogger(__name__)


@dataclasses.dataclass(slots=True)
class _StreamDelivery:
    """Reports the part of a stream that its client has acknowledged. It holds no event."""

    service: RequestService
    info: RequestInfo
    key: KeyProof
    head_offset: int
    is_broken: bool = False
    ending: tuple[int, Receipt | None] | None = None
    """The offset of the stream's end, and the receipt for all of it, once that is written."""

    def report(self, attempt: int | None, tokens: TokenOffsets, acknowledged_bytes: int) -> None:
        receipt = None
        if self.ending and acknowledged_bytes >= self.ending[0]:
            receipt = self.ending[1]
        elif not self.is_broken and acknowledged_bytes >= self.head_offset:
            receipt = Receipt(attempt, tokens.count_tokens(acknowledged_bytes))
        if receipt:
            self.service.report_delivery(self.info, receipt, self.key)


class Endpoints(abc.ABC):
    """Creates, retrieves, cancels and deletes requests. A subclass supplies the wire format."""

    path: str
    deleted_object: str
    default_wait_s = 0.0
    state_has_output = True
    """Whether `_encode_state` includes a completion's text."""

    def __init__(self, service: RequestService, catalogue: Catalogue, runtime: Runtime) -> None:
        self._catalogue = catalogue
        self._service = service
        self._runtime = runtime

    def get_routes(self) -> Routes:
        item_path = f"{self.path}/{REQUEST_ID_PATTERN}"
        return {
            self.path: {b"POST": self._handle_create},
            item_path: {b"GET": self._handle_retrieve, b"DELETE": self._handle_delete},
            f"{item_path}/cancel": {b"POST": self._handle_cancel},
        }

    @abc.abstractmethod
    async def _parse_request(
        self, request: Request, tenant: str, build: BuildSubmission
    ) -> ParseResult:
        """Return the result of `build` for the request's body, and charge the CPU time."""

    @abc.abstractmethod
    def _create_cursor(self, query: inputs.RetrieveQuery) -> Cursor: ...

    @abc.abstractmethod
    def _create_renderer(
        self, request: Request, info: RequestInfo, starting_after: int
    ) -> Renderer: ...

    @abc.abstractmethod
    async def _encode_completion(self, outcome: Outcome) -> bytes: ...

    @abc.abstractmethod
    async def _encode_state(self, state: RequestInfo | Outcome) -> bytes:
        """Describe an unfinished request or any outcome, as the body of a 200."""

    @abc.abstractmethod
    async def _fetch_state(
        self, tenant: str, request_id: str, wait_s: float, key: KeyProof
    ) -> RequestInfo | Outcome:
        """Read for a retrieval that is not streamed."""

    @abc.abstractmethod
    async def _create_fetch_response(self, state: RequestInfo | Outcome) -> Response: ...

    async def _prepare_completion(  # noqa: B027
        self, request: Request, info: RequestInfo, *, is_replay: bool
    ) -> None:
        """Do what must precede a stream's completion. A `RequestError` replaces the completion."""

    async def parse_batch_line(self, request: Request) -> ParseResult:
        """Validate the body of a batch's line as that of a creation without headers."""
        tenant, now = request.call.tenant, self._runtime.get_time()
        headers = inputs.CreateHeaders()
        build = functools.partial(self._build_submission, request, tenant, headers, now, 0.0)
        return await self._parse_request(request, tenant, build)

    async def encode_batch_result(self, outcome: Outcome) -> bytes:
        return await self._encode_completion(outcome)

    async def _handle_create(self, request: Request) -> Response | None:
        tenant = request.call.tenant or authenticate(self._service, request)
        headers = inputs.parse_create_headers(request.call.head.headers)
        waited_s = request.connection.measure_input_wait_s()
        received_at = self._runtime.get_time()
        build = functools.partial(
            self._build_submission, request, tenant, headers, received_at, waited_s
        )
        try:
            parsed = await self._parse_request(request, tenant, build)
        except RequestError as error:
            request.handle_acceptance = None
            self._service.count_refusal(error.failure)
            raise
        try:
            if isinstance(parsed, Refusal):
                handle = await self._open_repeat(request, tenant, headers.idempotency_key, parsed)
                is_streaming = parsed.is_streaming
            else:
                submission, is_streaming = parsed
                is_interactive_stream = submission.mode is Mode.STREAMING and not submission.is_flex
                request.progress.is_interactive_stream = is_interactive_stream
                request.progress.arrived_at = received_at - waited_s
                handle = await self._service.submit(submission)
            if request.handle_acceptance:
                await request.handle_acceptance(handle)
        finally:
            request.handle_acceptance = None  # It refers to `request`.
        request.handle = handle
        hold_state(request, handle.state)
        if is_streaming:
            await self._serve_stream(request, handle.info, Cursor(is_fresh=True), -1, handle)
            return None
        if handle.info.mode is Mode.BACKGROUND:
            response = await self._create_state_response(handle.state)
            response.delivery = response.delivery or (handle.info, Receipt())
            return response
        return await self._wait_for_outcome(request, handle)

    async def _open_repeat(
        self, request: Request, tenant: str, idempotency_key: str | None, refusal: Refusal
    ) -> RequestHandle:
        """Attach to the equal request that holds `idempotency_key`, or else raise `refusal`."""
        if idempotency_key is not None:
            if refusal.is_streaming:
                _check_framing(request)
            repeat = Submission(
                tenant=tenant,
                model="",
                prompt=Prompt(b"", 0, []),
                mode=Mode.BLOCKING,
                received_at=self._runtime.get_time(),
                idempotency_key=idempotency_key,
                body_hash=refusal.hashes.literal,
                canonical_hash=refusal.hashes.canonical,
                key=prove_key(self._service, request),
                route=refusal.route,
            )
            if handle := await self._service.find_repeat(repeat):
                return handle
        self._service.count_refusal(refusal.failure)
        raise RequestError(refusal.failure)

    async def _handle_retrieve(self, request: Request) -> Response | None:
        tenant = authenticate(self._service, request)
        request_id = request.path_parameter
        query = inputs.parse_query(request.query, inputs.RetrieveQuery)
        if not query.stream:
            state = await self._wait_for_state(request, tenant, query.wait)
            hold_state(request, state)
            return await self._create_fetch_response(state)
        _check_framing(request)
        cursor = self._create_cursor(query)
        state = await self._service.describe(
            tenant, request_id, cursor, prove_key(self._service, request)
        )
        hold_state(request, state)
        await self._serve_stream(request, state, cursor, query.starting_after)
        return None

    async def _wait_for_state(
        self, request: Request, tenant: str, wait_s: float | None
    ) -> RequestInfo | Outcome:
        """Return the request's state, after waiting up to `wait_s` for its outcome.

        A long poll first reads without waiting, so that it holds its query slot only briefly.
        """
        request_id = request.path_parameter
        wait_s = self.default_wait_s if wait_s is None else wait_s
        if wait_s:
            try:
                return await self._service.fetch(
                    tenant, request_id, 0, prove_key(self._service, request)
                )
            except RequestError as error:
                if error.failure.code != failures.PENDING.code:
                    raise
            request.call.release_query_slot()
        return await self._fetch_state(
            tenant, request_id, wait_s, prove_key(self._service, request)
        )

    async def _handle_cancel(self, request: Request) -> Response:
        tenant = authenticate(self._service, request)
        outcome = await self._service.cancel(
            tenant, request.path_parameter, prove_key(self._service, request)
        )
        hold_state(request, outcome)
        response = await self._create_state_response(outcome)
        if outcome.failure:
            response.delivery = None  # A cancel does not start the erasure for `store: false`.
        return response

    async def _handle_delete(self, request: Request) -> Response:
        tenant = authenticate(self._service, request)
        request_id = request.path_parameter
        await self._service.delete(tenant, request_id, prove_key(self._service, request))
        fields = {"id": request_id, "object": self.deleted_object, "deleted": True}
        return Response(msgspec.json.encode(fields))

    def _build_submission(
        self,
        request: Request,
        tenant: str,
        headers: inputs.CreateHeaders,
        received_at: float,
        waited_s: float,
        fields: dict[str, Any],
        parsed: ParsedRequest,
    ) -> ParseResult:
        if is_streaming := bool(parsed.options.stream):
            _check_framing(request)
        try:
            prompt = self._build_prompt(tenant, parsed)
        except RequestError as error:
            if not (headers.idempotency_key and _has_hashable_messages(parsed)):
                raise
            route = _compute_route(tenant, parsed)
            return Refusal(error.failure, hash_body(self.path, fields), route, is_streaming)
        hashes = hash_body(self.path, fields) if headers.idempotency_key else BodyHashes()
        needs_digest = headers.idempotency_key or self._service.is_forwarding
        submission = Submission(
            tenant=tenant,
            model=parsed.options.model,
            prompt=prompt,
            mode=parsed.mode,
            received_at=received_at,
            waited_s=waited_s,
            deadline_ms=headers.deadline_ms,
            include_usage=parsed.include_usage,
            api_context=parsed.api_context,
            idempotency_key=headers.idempotency_key,
            body_hash=hashes.literal,
            canonical_hash=hashes.canonical,
            key=prove_key(self._service, request),
            route=_compute_route(tenant, parsed) if needs_digest else Route(metro=parsed.metro),
            conversation_state=parsed.conversation_state,
            is_drain_exempt=request.connection.is_reused,
            is_retry=request.call.head.is_retry,
            is_flex=parsed.options.service_tier == "flex",
            is_stored=parsed.options.store is not False,
            is_streamed_background=is_streaming and parsed.mode is Mode.BACKGROUND,
        )
        return submission, is_streaming

    def _build_prompt(self, tenant: str, parsed: ParsedRequest) -> Prompt:
        parsed.options.model = name = self._catalogue.resolve_alias(parsed.options.model)
        model = self._catalogue.get_model(name)
        engine_request = build_engine_request(parsed.chat_fields, model)
        engine_request["model"] = name
        if is_prewarm := parsed.options.is_prewarm:
            limit_to_prefill(engine_request)
        prompt = build_prompt(tenant, engine_request, msgspec.json.encode(engine_request))
        if is_prewarm:
            prompt = replace(prompt, features=replace(prompt.features, is_prewarm=True))
        stored_bytes = len(parsed.conversation_state) + len(parsed.api_context)
        if len(prompt.body) > _MAX_PROMPT_BYTES or stored_bytes > _MAX_STORED_INPUT_BYTES:
            raise RequestError(_ENCODING_TOO_LARGE)
        if model.context_tokens and (failure := check_context(prompt, model.context_tokens)):
            raise RequestError(failure)
        return prompt

    async def _wait_for_outcome(self, request: Request, handle: RequestHandle) -> Response:
        info = handle.info
        try:
            request.ending = outcome = await handle.wait_for_outcome()
        except RequestError as error:
            request.ending = error.failure
            # The request goes on. Without an idempotency key, a retry would run it twice.
            failure = attribute_failure(error.failure, info.request_id, None)
            return create_error_response(failure, may_retry=bool(info.idempotency_hash))
        return await self._create_outcome_response(outcome)

    async def _serve_stream(
        self,
        request: Request,
        state: RequestInfo | Outcome,
        cursor: Cursor,
        starting_after: int,
        handle: RequestHandle | None = None,
    ) -> None:
        info = get_info(state)
        headers, renderer = (
            _get_acknowledgement(info),
            self._create_renderer(request, info, starting_after),
        )
        slot = None
        if standby := request.connection.standby:
            call = _build_resume_call(
                request, f"{self.path}/{info.request_id}", cursor, starting_after
            )
            slot = standby.protect_stream(request.connection, call)
        try:
            stream = EventStream(request.writer, headers, renderer, cursor, self._runtime, slot)
        except ConnectionError:
            if handle:
                handle.abandon()
            raise
        progress = request.progress
        progress.deadline_ms = info.deadline_ms
        if info.mode is Mode.BACKGROUND:
            request.writer.watch_delivery((info, Receipt()))
        channel, key = request.connection, prove_key(self._service, request)
        delivery = _StreamDelivery(self._service, info, key, channel.written_bytes)
        try:
            frames, ending = await self._relay_events(
                request, state, cursor, stream, renderer, handle
            )
            while frames is None:
                renderer = self._create_renderer(request, info, starting_after)
                cursor = Cursor(is_fresh=True)
                stream.replace_renderer(renderer, cursor)
                frames, ending = await self._relay_events(
                    request, info, cursor, stream, renderer, None
                )
            request.ending, delivery.is_broken = ending, is_stream_broken(ending)
            if standby and isinstance(ending, Failure) and standby.hand_over(channel, ending):
                return
            progress.ending = ending
            stream.finish(frames)
            cursor.token_count = stream.token_offsets.token_count
            delivery.ending = channel.written_bytes, build_stream_receipt(ending, cursor)
        finally:
            stream.close()
            progress.first_output_at = stream.first_output_at
            report = functools.partial(delivery.report, cursor.attempt, stream.token_offsets)
            channel.watch_acknowledgement(report)
        await channel.wait_until_writable()

    async def _relay_events(
        self,
        request: Request,
        state: RequestInfo | Outcome,
        cursor: Cursor,
        stream: EventStream,
        renderer: Renderer,
        handle: RequestHandle | None,
    ) -> tuple[bytes | None, Outcome | Failure]:
        """Write the attempt's events to `stream`. Return the last frames, and what they report.

        The frames are None if the attempt was abandoned before the client saw any of it.
        """
        info, final_outcome = get_info(state), None
        is_unbound = cursor.is_fresh and cursor.attempt is None
        try:
            if handle:
                outcome = await handle.stream_events(cursor, stream)
            elif isinstance(state, RequestInfo):
                outcome = await self._service.follow(
                    info.tenant, info.request_id, cursor, stream, prove_key(self._service, request)
                )
            else:
                outcome = state
            if outcome.failure is None:
                await self._prepare_completion(request, outcome.info, is_replay=outcome is state)
                return await _render_remainder(outcome, cursor, stream, renderer), outcome
            failure = attribute_failure(outcome.failure, info.request_id, outcome.attempt)
            final_outcome = outcome
        except RequestError as error:
            failure = attribute_failure(error.failure, info.request_id, cursor.attempt)
        except Exception:
            _logger.exception("stream failed", extra={"request_id": info.request_id})
            failure = attribute_failure(INTERNAL_ERROR, info.request_id, cursor.attempt)
        await stream.flush()
        if failure.next_attempt and is_unbound and cursor.attempt and not stream.has_output:
            return None, failure
        frames = renderer.render_failure(failure, is_final=bool(final_outcome))
        return frames, final_outcome or failure

    async def _create_outcome_response(self, outcome: Outcome) -> Response:
        """Return a completion as a 200, and a failure as its stored HTTP error."""
        if outcome.failure is None:
            response = _create_json_response(outcome.info, await self._encode_completion(outcome))
        else:
            response = create_error_response(outcome.failure)
        return _attach_delivery(response, outcome)

    async def _create_state_response(self, state: RequestInfo | Outcome) -> Response:
        response = _create_json_response(get_info(state), await self._encode_state(state))
        if isinstance(state, Outcome) and self.state_has_output:
            return _attach_delivery(response, state)
        return response


def authenticate(service: RequestService, request: Request) -> str:
    return service.authenticate(inputs.get_api_key(request.call.head.headers))


def prove_key(service: RequestService, request: Request) -> KeyProof:
    request.key = request.key or service.prove_key(inputs.get_api_key(request.call.head.headers))
    return request.key


def _has_hashable_messages(parsed: ParsedRequest) -> bool:
    try:
        msgspec.convert(parsed.chat_fields.get("messages"), list[_Message])
    except msgspec.ValidationError:
        return False
    return True


def _compute_route(tenant: str, parsed: ParsedRequest) -> Route:
    options, messages = parsed.options, parsed.sent_messages or parsed.chat_fields["messages"]
    return build_route(tenant, options.model, options.prompt_cache_key, messages, parsed.metro)


def _build_resume_call(
    request: Request, path: str, cursor: Cursor, starting_after: int
) -> ResumeCall:
    headers = request.call.head.headers
    replayed = {name: headers[name] for name in _REPLAY_HEADERS if name in headers}
    return ResumeCall(path, replayed, starting_after, cursor.attempt, cursor.is_fresh)


def _check_framing(request: Request) -> None:
    if request.call.head.version != "1.1":
        raise RequestError(_UNFRAMED_STREAM)


def hold_state(request: Request, state: RequestInfo | PartialOutput | Outcome) -> None:
    if not isinstance(state, RequestInfo):
        byte_count = 0
        for events in (state.events, *(each.events for each in state.abandoned_outputs)):
            byte_count += sum(map(get_event_size, events)) + _EVENT_BYTES * len(events)
        conversation_bytes = len(state.conversation_state) if isinstance(state, Outcome) else 0
        request.call.hold_outcome(byte_count + conversation_bytes)
    request.call.release_query_slot()


def get_failure_status(code: str) -> str:
    """Return the `status` of a request whose outcome is a failure with `code`."""
    return "cancelled" if code == failures.CANCELLED.code else "failed"


async def _render_remainder(
    outcome: Outcome, cursor: Cursor, stream: EventStream, renderer: Renderer
) -> bytes:
    """Write the events that follow `cursor`, but return the last with the end, for one write."""
    attempt, events = outcome.attempt, outcome.events
    if not (stream.has_output or cursor.token_count):  # The client has the events before `cursor`.
        stream.skip_tokens(estimate_output_tokens(events[: cursor.next_sequence]))
    cursor.token_count = 0  # An outcome has no count for each event.
    write_new_events(cursor, stream, attempt, events[:-1])
    await stream.flush()
    sequence = cursor.next_sequence
    frames = renderer.render_events(attempt, sequence, events[sequence:])
    return frames + renderer.render_completion(outcome)


def _attach_delivery(response: Response, outcome: Outcome) -> Response:
    if outcome.timing:
        response.headers["Server-Timing"] = format_server_timing(outcome.timing)
    if receipt := build_receipt(outcome):
        response.delivery = outcome.info, receipt
    return response


def _get_acknowledgement(info: RequestInfo) -> dict[str, str]:
    return {"x-request-id": info.request_id, "hearthline-deadline-ms": str(info.deadline_ms)}


def _create_json_response(info: RequestInfo, body: bytes) -> Response:
    headers = _get_acknowledgement(info)
    if info.mode is not Mode.STREAMING and not info.idempotency_hash:
        # If the body is cut, the Python SDK would otherwise submit the request again.
        headers["x-should-retry"] = "false"
    return Response(body, headers=headers)
