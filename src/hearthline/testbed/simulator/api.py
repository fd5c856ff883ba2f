"""The clients' transport to simulated routers. It calls `RequestService` as `router.api` does."""

import asyncio
import hashlib
from collections.abc import Callable, Coroutine, Mapping, Sequence
from http import HTTPStatus
from typing import Any

import msgspec

from hearthline.journal.records import Mode, Outcome, Receipt, RequestInfo
from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.events import Event
from hearthline.registry.routing import build_route
from hearthline.router.api.errors import build_error_headers
from hearthline.router.placement.prompts import build_prompt
from hearthline.router.requests.deliveries import build_receipt, build_stream_receipt
from hearthline.router.requests.interfaces import (
    Cursor,
    RequestHandle,
    RequestService,
    Submission,
    get_info,
)
from hearthline.router.requests.readers import write_new_events
from hearthline.runtime import Runtime
from hearthline.testbed.fake_engine.config import MODEL
from hearthline.testbed.load.transport import CallRecorder
from hearthline.testbed.simulator.cpu import BODY_BYTE_COST_S, BODY_COST_S, MESSAGE_COST_S
from hearthline.testbed.simulator.http import Exchange
from hearthline.testbed.simulator.network import Fabric
from hearthline.testbed.simulator.router import SimulatedRouter
from hearthline.testbed.workload.bodies import Request, build_body


def extract_text(events: Sequence[Event]) -> str:
    """Return the content of `events`, which come from a simulated engine."""
    return "".join(
        [
            event
            if isinstance(event, str)
            else msgspec.json.decode(event.json)["choices"][0]["delta"].get("content", "")
            for event in events
        ]
    )


class _Handler:
    """The router's side of one call, and the `Sink` of its stream."""

    def __init__(self, service: RequestService, runtime: Runtime, exchange: Exchange) -> None:
        self._service = service
        self._prove_key = service.prove_key
        """A simulated tenant's API key is its name."""
        self._runtime = runtime
        self._exchange = exchange
        self._cursor = Cursor()
        self._written_token_count = 0

    async def submit(
        self,
        request: Request,
        body: bytes,
        mode: Mode,
        key: str | None,
        report_id: Callable[[str], None],
    ) -> None:
        tenant = request.row.tenant
        is_retry = request.retry_count > 0
        if failure := self._service.check_headers(
            tenant, len(body), is_retry=is_retry, is_keyed=bool(key)
        ):
            raise RequestError(failure)
        self._exchange.charge_time(BODY_COST_S + BODY_BYTE_COST_S * len(body))
        fields = msgspec.json.decode(body)
        submission = Submission(
            tenant,
            MODEL,
            build_prompt(tenant, fields, body),
            mode,
            self._runtime.get_time(),
            deadline_ms=request.deadline_ms,
            idempotency_key=key,
            body_hash=hashlib.sha256(body).digest() if key else b"",
            key=self._prove_key(tenant),
            is_flex=request.is_flex,
            is_retry=is_retry,
            route=build_route(tenant, MODEL, None, fields["messages"]),
        )
        handle = await self._service.submit(submission)
        info = handle.info
        report_id(info.request_id)
        if mode is Mode.STREAMING:
            await self._serve_stream(info, Cursor(is_fresh=True), handle)
        elif info.mode is Mode.BACKGROUND:
            self._write_acknowledgement(info)
            self._report_delivery(info, Receipt())
        else:
            await self._wait_for_outcome(handle)

    async def resume(self, tenant: str, request_id: str, cursor: Cursor) -> None:
        try:
            state = await self._service.describe(
                tenant, request_id, cursor, self._prove_key(tenant)
            )
        except RequestError as error:
            self.write_error(error.failure, may_retry=error.failure.retry_after_ms is not None)
        else:
            await self._serve_stream(state, cursor)

    async def fetch(self, tenant: str, request_id: str, wait_s: float) -> None:
        self._write_outcome(
            await self._service.fetch(tenant, request_id, wait_s, self._prove_key(tenant))
        )

    async def cancel(self, tenant: str, request_id: str) -> None:
        """Cancel the request. As in Responses, the reply has a completion's text."""
        outcome = await self._service.cancel(tenant, request_id, self._prove_key(tenant))
        if outcome.failure:
            self.write_error(outcome.failure, may_retry=False)
        else:
            self._write_outcome(outcome)

    async def delete(self, tenant: str, request_id: str) -> None:
        await self._service.delete(tenant, request_id, self._prove_key(tenant))
        self._exchange.write(CallRecorder.record_headers, HTTPStatus.OK)

    def write_events(self, attempt: int, sequence: int, events: Sequence[Event]) -> None:
        if not self._exchange.has_unread_close:
            self._written_token_count = max(self._written_token_count, self._cursor.token_count)
        self._exchange.charge_time(MESSAGE_COST_S)
        self._exchange.write(_record_events, attempt, sequence, len(events), extract_text(events))

    def write_error(self, failure: Failure, *, may_retry: bool = True) -> None:
        headers = build_error_headers(failure, may_retry=may_retry)
        self._exchange.write(CallRecorder.record_headers, failure.status, failure.request_id)
        self._exchange.write(CallRecorder.record_retry_after, failure.retry_after_ms)
        self._exchange.write(_record_failure, failure, headers["x-should-retry"] == "false")

    async def _wait_for_outcome(self, handle: RequestHandle) -> None:
        info = handle.info
        try:
            outcome = await handle.wait_for_outcome()
        except RequestError as error:
            failure = msgspec.structs.replace(error.failure, request_id=info.request_id)
            self.write_error(failure, may_retry=bool(info.idempotency_hash))
        else:
            self._write_outcome(outcome)

    async def _serve_stream(
        self, state: RequestInfo | Outcome, cursor: Cursor, handle: RequestHandle | None = None
    ) -> None:
        self._write_acknowledgement(info := get_info(state))
        self._cursor = cursor
        if info.mode is Mode.BACKGROUND:
            self._report_delivery(info, Receipt())
        try:
            if handle:
                state = await handle.stream_events(cursor, self)
            elif isinstance(state, RequestInfo):
                key = self._prove_key(info.tenant)
                state = await self._service.follow(info.tenant, info.request_id, cursor, self, key)
        except RequestError as error:
            self._exchange.write(_record_failure, error.failure, False)
            self._report_stream_end(info, error.failure, cursor)
            return
        except asyncio.CancelledError:
            self._report_delivery(info, Receipt(cursor.attempt, self._written_token_count))
            raise
        if state.failure:
            self._exchange.write(_record_failure, state.failure, False)
        else:
            write_new_events(cursor, self, state.attempt, state.events)
            self._exchange.write(CallRecorder.record_completion)
        self._report_stream_end(info, state, cursor)

    def _report_delivery(self, info: RequestInfo, receipt: Receipt) -> None:
        self._service.report_delivery(info, receipt, self._prove_key(info.tenant))

    def _report_stream_end(
        self, info: RequestInfo, ending: Outcome | Failure, cursor: Cursor
    ) -> None:
        cursor.token_count = self._written_token_count
        if receipt := build_stream_receipt(ending, cursor):
            self._report_delivery(info, receipt)

    def _write_outcome(self, outcome: Outcome) -> None:
        if outcome.failure:
            self.write_error(outcome.failure, may_retry=False)
        else:
            self._write_acknowledgement(outcome.info)
            # The recorder is fastest on text that continues a first token.
            for events in (outcome.events[:1], outcome.events[1:]):
                self._exchange.write(CallRecorder.record_text, extract_text(events))
            self._exchange.write(CallRecorder.record_completion)
        if receipt := build_receipt(outcome):
            self._report_delivery(outcome.info, receipt)

    def _write_acknowledgement(self, info: RequestInfo) -> None:
        headers = HTTPStatus.OK.value, info.request_id, info.deadline_ms
        self._exchange.write(CallRecorder.record_headers, *headers)


def _record_events(
    recorder: CallRecorder, attempt: int, sequence: int, event_count: int, text: str
) -> None:
    recorder.record_events(attempt, sequence, event_count)
    recorder.record_text(text)


def _record_failure(recorder: CallRecorder, failure: Failure, is_retry_forbidden: bool) -> None:
    recorder.record_error(failure.code, failure.next_attempt, is_retry_forbidden=is_retry_forbidden)


class RouterTransport:
    """A `load.transport.Transport` to simulated routers, which can also cancel and delete."""

    def __init__(self, fabric: Fabric, routers: Mapping[str, SimulatedRouter]) -> None:
        self._fabric = fabric
        self._routers = routers
        self.key_observers: list[Callable[[str, str, str], None]] = []
        """Called with the router's ID, the tenant and key, and each acknowledged request's ID."""

    async def submit(
        self,
        router_id: str,
        request: Request,
        label: str,
        recorder: CallRecorder,
        *,
        idempotency_key: str | None = None,
        is_background: bool = False,
    ) -> None:
        mode = Mode.STREAMING if request.row.is_streaming else Mode.BLOCKING
        mode = Mode.BACKGROUND if is_background or request.is_background else mode
        key = idempotency_key or request.idempotency_key
        arguments = request, build_body(request, MODEL, label), mode, key

        def report_id(request_id: str) -> None:
            for observer in self.key_observers if key else ():
                observer(router_id, f"{request.row.tenant}/{key}", request_id)

        await self._call_router(router_id, recorder, _Handler.submit, *arguments, report_id)

    async def resume(
        self,
        router_id: str,
        tenant: str,
        request_id: str,
        attempt: int | None,
        next_sequence: int,
        recorder: CallRecorder,
    ) -> None:
        cursor = Cursor(attempt, next_sequence)
        await self._call_router(router_id, recorder, _Handler.resume, tenant, request_id, cursor)

    async def fetch(
        self, router_id: str, tenant: str, request_id: str, wait_s: float, recorder: CallRecorder
    ) -> None:
        await self._call_router(router_id, recorder, _Handler.fetch, tenant, request_id, wait_s)

    async def cancel(
        self, router_id: str, tenant: str, request_id: str, recorder: CallRecorder
    ) -> None:
        """Cancel a request, and record the response like that of a fetch."""
        await self._call_router(router_id, recorder, _Handler.cancel, tenant, request_id)

    async def delete(
        self, router_id: str, tenant: str, request_id: str, recorder: CallRecorder
    ) -> None:
        await self._call_router(router_id, recorder, _Handler.delete, tenant, request_id)

    async def _call_router(
        self,
        router_id: str,
        recorder: CallRecorder,
        method: Callable[..., Coroutine[Any, Any, None]],
        *arguments: object,
    ) -> None:
        server = self._routers[router_id]
        service, runtime = server.router.service, server.process.runtime

        async def handle_call(exchange: Exchange) -> None:
            handler = _Handler(service, runtime, exchange)
            try:
                await method(handler, *arguments)
            except RequestError as error:
                handler.write_error(error.failure)

        await Exchange(self._fabric, server, recorder).run(handle_call)
