"""The HTTP handlers that Chat Completions and Responses share."""

import abc
import dataclasses
import functools
import logging

import msgspec

from hearthline.journal.records import Mode, Outcome, Prompt, Receipt, RequestInfo
from hearthline.protocol.errors import Failure, RequestError
from hearthline.registry.key_proofs import KeyProof
from hearthline.router import failures
from hearthline.router.api import inputs
from hearthline.router.api.connection import Request
from hearthline.router.api.errors import INTERNAL_ERROR, attribute_failure
from hearthline.router.api.event_stream import EventStream, Renderer, TokenOffsets
from hearthline.router.api.handlers import (
    REQUEST_ID_PATTERN,
    Routes,
    authenticate,
    hold_state,
    prove_key,
)
from hearthline.router.api.response import Response, create_error_response
from hearthline.router.api.submissions import (
    BuildSubmission,
    ParseResult,
    Refusal,
    SubmissionBuilder,
    check_framing,
)
from hearthline.router.api.timing import format_server_timing
from hearthline.router.catalogue import Catalogue
from hearthline.router.requests.deliveries import (
    build_receipt,
    build_stream_receipt,
    is_stream_broken,
)
from hearthline.router.requests.interfaces import (
    Cursor,
    RequestHandle,
    RequestService,
    Submission,
    get_info,
)
from hearthline.router.requests.readers import write_new_events
from hearthline.router.requests.token_estimates import estimate_output_tokens
from hearthline.runtime import Runtime
from hearthline.standby.table import ResumeCall

_REPLAY_HEADERS = (b"authorization", b"x-stainless-helper-method")
"""The headers on which a stream's frames depend."""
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
    streams_failures = False
    """Whether a stream of a failed request gets events, instead of the failure's HTTP status."""

    def __init__(self, service: RequestService, catalogue: Catalogue, runtime: Runtime) -> None:
        self._catalogue = catalogue
        self._service = service
        self._runtime = runtime
        self._builder = SubmissionBuilder(self.path, service, catalogue)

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
        build = functools.partial(
            self._builder.build_submission, request, tenant, headers, now, 0.0
        )
        return await self._parse_request(request, tenant, build)

    async def encode_batch_result(self, outcome: Outcome) -> bytes:
        return await self._encode_completion(outcome)

    async def _handle_create(self, request: Request) -> Response | None:
        """Submit the request, and reply with a stream, an acknowledgement or its outcome."""
        tenant = request.call.tenant or authenticate(self._service, request)
        headers = inputs.parse_create_headers(request.call.head.headers)
        waited_s = request.connection.measure_input_wait_s()
        received_at = self._runtime.get_time()
        build = functools.partial(
            self._builder.build_submission, request, tenant, headers, received_at, waited_s
        )
        try:
            parsed = await self._parse_request(request, tenant, build)
        except RequestError as error:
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
                request.call.record_submission()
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
                check_framing(request)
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
        check_framing(request)
        cursor = self._create_cursor(query)
        state = await self._service.describe(
            tenant,
            request_id,
            cursor,
            prove_key(self._service, request),
            is_continuation=request.call.is_standby_replay,
            returns_failure=self.streams_failures,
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

    async def _wait_for_outcome(self, request: Request, handle: RequestHandle) -> Response:
        info = handle.info
        try:
            request.call.outcome = request.ending = outcome = await handle.wait_for_outcome()
        except RequestError as error:
            request.ending = error.failure
            return create_interruption_response(error.failure, info)
        return await self._create_outcome_response(outcome)

    async def _serve_stream(
        self,
        request: Request,
        state: RequestInfo | Outcome,
        cursor: Cursor,
        starting_after: int,
        handle: RequestHandle | None = None,
    ) -> None:
        """Stream the events from `cursor` to the client, and bill what it acknowledges."""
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
            if not (isinstance(ending, Outcome) and failures.is_spend_limit_stop(ending.failure)):
                cursor.token_count = stream.token_offsets.token_count  # Without held-back output.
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
            request.call.outcome = outcome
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
        outcome = state if isinstance(state, Outcome) and self.state_has_output else None
        response = _create_json_response(get_info(state), await self._encode_state(state))
        return _attach_delivery(response, outcome) if outcome else response


def _build_resume_call(
    request: Request, path: str, cursor: Cursor, starting_after: int
) -> ResumeCall:
    headers = request.call.head.headers
    replayed = {name: headers[name] for name in _REPLAY_HEADERS if name in headers}
    return ResumeCall(path, replayed, starting_after, cursor.attempt, cursor.is_fresh)


def create_interruption_response(failure: Failure, info: RequestInfo) -> Response:
    """Return the error of a call whose request goes on. Without a key, a retry would repeat it."""
    failure = attribute_failure(failure, info.request_id, None)
    return create_error_response(failure, may_retry=bool(info.idempotency_hash))


def get_failure_status(code: str) -> str:
    """Return the `status` of a request whose outcome is a failure with `code`."""
    return "cancelled" if code == failures.CANCELLED.code else "failed"


async def _render_remainder(
    outcome: Outcome, cursor: Cursor, stream: EventStream, renderer: Renderer
) -> bytes:
    """Write the events that follow `cursor`, but return the last with the end, for one write."""
    attempt, events = outcome.attempt, outcome.events
    await stream.check_path()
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
