"""A retrying client: it fails over between routers and follows each request to its outcome.

It runs on any `Transport`, in real or virtual time.
"""

import asyncio
import random
from collections import deque
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from http import HTTPStatus

from msgspec.structs import replace

from hearthline.runtime import Runtime
from hearthline.testbed.history import Call, CallKind, RequestRecord, format_submission_label
from hearthline.testbed.load.transport import CallRecorder, Transport, UnreachableError
from hearthline.testbed.outcomes import (
    ABANDONED_CODE,
    PENDING_CODE,
    get_deadline_ms,
    reports_loss,
    reports_outcome,
)
from hearthline.testbed.workload.bodies import Request

SILENCE_TIMEOUT_S = 3.0
"""A stream with no token for this long, beyond its deadline for the first, is resumed."""
OUTCOME_TIMEOUT_S = 90.0
"""The client gives up after this long without a token. A move may take 60 s."""

_MAX_SUBMISSIONS = 3
_SLOWEST_TOKENS_PER_S = 10
_RETRY_DELAY_S = 0.1
_MAX_RETRY_DELAY_S = 1.0
_SDK_RETRY_STATUSES = (0, 408, 409, 429)
_SDK_INITIAL_BACKOFF_S = 0.5
_SDK_MAX_BACKOFF_S = 8.0
_SDK_JITTER = 0.25
_FLEX_POLL_WAIT_S = 30.0
_PROBE_INTERVAL_S = 2.0
_IMMEDIATE_CHECK_SHARE = 0.02
_CHECK_CONCURRENCY = 16
_CHECK_TIMEOUT_S = 20.0


class _RouterChooser:
    """Spreads calls at random over one metro's routers, and avoids those that just failed."""

    def __init__(self, router_ids: Sequence[str], runtime: Runtime) -> None:
        self.router_count = len(router_ids)
        self._router_ids = router_ids
        self._runtime = runtime
        self._probe_times: dict[str, float] = {}

    def choose_router(self, avoided_id: str | None, affinity_key: str | None) -> str:
        now = self._runtime.get_time()
        usable = [each for each in self._router_ids if self._probe_times.get(each, now) <= now]
        candidates = usable or self._router_ids
        others = [each for each in candidates if each != avoided_id]
        rng = random.Random(affinity_key) if affinity_key else self._runtime.rng
        router_id = rng.choice(others or candidates)
        if router_id in self._probe_times:
            self._probe_times[router_id] = now + _PROBE_INTERVAL_S
        return router_id

    def record_call(self, call: Call) -> None:
        if call.http_status == 0 or call.error_code == "router_draining":
            self._probe_times[call.router_id] = self._runtime.get_time() + _PROBE_INTERVAL_S
        else:
            self._probe_times.pop(call.router_id, None)


class RetryingClient:
    """Submits requests on schedule, and retries and resumes each until it has an outcome.

    With `has_request_ids` false, as for a plain proxy, a broken response is a failure.
    """

    def __init__(
        self,
        transport: Transport,
        router_ids_by_metro: Mapping[str, Sequence[str]],
        runtime: Runtime,
        has_request_ids: bool = True,
    ) -> None:
        self._transport = transport
        self._runtime = runtime
        self._has_request_ids = has_request_ids
        self._choosers = {
            metro: _RouterChooser(router_ids, runtime)
            for metro, router_ids in router_ids_by_metro.items()
        }

    async def replay(
        self,
        requests: Iterable[Request],
        started_at: float,
        on_finished: Callable[[RequestRecord], object] = lambda record: None,
    ) -> list[RequestRecord]:
        """Send each request at its arrival time, whatever became of the earlier ones."""
        records = []

        async def run_request(request: Request, record: RequestRecord) -> None:
            await self._run_request(request, record)
            on_finished(record)

        async with asyncio.TaskGroup() as group:
            for request in requests:
                scheduled_at = started_at + request.row.arrival_ms / 1000
                if (delay_s := scheduled_at - self._runtime.get_wall_time()) > 0:
                    await asyncio.sleep(delay_s)
                record = _create_record(request, scheduled_at)
                records.append(record)
                group.create_task(run_request(request, record))
        return records

    async def fetch_again(self, records: Iterable[RequestRecord]) -> None:
        """Fetch each acknowledged request by ID. A metro that gives no answer is left out."""
        pending = deque(record for record in records if record.request_id)
        answered_at: dict[str, float] = {}

        async def check_pending() -> None:
            while pending:
                record = pending.popleft()
                now = self._runtime.get_time()
                if now - answered_at.setdefault(record.metro, now) > _CHECK_TIMEOUT_S:
                    continue
                call = await self._fetch(record, "check")
                if reports_outcome(call) or reports_loss(call) or call.error_code == PENDING_CODE:
                    answered_at[record.metro] = self._runtime.get_time()
                else:
                    pending.append(record)
                    await asyncio.sleep(self._runtime.add_jitter(_RETRY_DELAY_S))

        await asyncio.gather(*(check_pending() for _ in range(_CHECK_CONCURRENCY)))

    async def _run_request(self, request: Request, record: RequestRecord) -> None:
        record.sent_at = self._runtime.get_wall_time()
        await self._submit(request, record)
        if record.request_id is None:
            return
        await self._follow(record)
        # A fetch right after the end tests that the outcome was committed before it was shown.
        if (
            reports_outcome(record.calls[-1])
            and self._runtime.rng.random() < _IMMEDIATE_CHECK_SHARE
        ):
            await self._fetch(record, "check")

    async def _submit(self, request: Request, record: RequestRecord) -> None:
        """Submit until a router accepts the request, or refuses it `max_retries` + 1 times."""
        await self._submit_with_failover(request, record)
        for retry_index in range(request.max_retries):
            call = record.calls[-1]
            if record.request_id or not _is_retryable(call):
                return
            backoff_s = min(_SDK_MAX_BACKOFF_S, _SDK_INITIAL_BACKOFF_S * 2**retry_index)
            backoff_s *= 1 - _SDK_JITTER * self._runtime.rng.random()
            await asyncio.sleep(call.retry_after_ms / 1000 if call.retry_after_ms else backoff_s)
            await self._submit_with_failover(replace(request, retry_count=retry_index + 1), record)

    async def _submit_with_failover(self, request: Request, record: RequestRecord) -> None:
        """Try other routers at once, as a load balancer does. An SDK's retries own the 503s."""
        if request.is_stock_sdk:
            await self._submit_once(request, record)
            return
        failover_statuses = (0,) if request.max_retries else (0, HTTPStatus.SERVICE_UNAVAILABLE)
        submission_count = 0
        for _ in range(self._choosers[record.metro].router_count + _MAX_SUBMISSIONS):
            call = await self._submit_once(request, record)
            submission_count += call.result != "unreachable"
            may_retry = call.http_status in failover_statuses or (
                call.result == "broken" and not call.text
            )
            if record.request_id or not may_retry or submission_count == _MAX_SUBMISSIONS:
                return

    async def _submit_once(self, request: Request, record: RequestRecord) -> Call:
        label = format_submission_label(record, len(record.calls))
        # Proxies share no prefix index, so a conversation must stay with one instance.
        affinity_key = None if self._has_request_ids else request.row.conversation
        return await self._make_call(
            record,
            self._create_call(record, "submit", affinity_key),
            lambda router_id, recorder: self._transport.submit(router_id, request, label, recorder),
        )

    async def _follow(self, record: RequestRecord) -> None:
        """Resume or poll an acknowledged request until a router reports its outcome."""
        attempt: int | None = None
        next_sequence = 0
        progress_at = self._runtime.get_wall_time()
        delay_s = 0.0
        call = record.calls[-1]
        while not (reports_outcome(call) or reports_loss(call)):
            if call.events:
                span = call.events[-1]
                attempt, next_sequence = span.attempt, span.first_sequence + span.event_count
                progress_at, delay_s = call.ended_at, 0.0
            if call.error_code == ABANDONED_CODE and call.next_attempt != attempt:
                attempt, next_sequence, delay_s = call.next_attempt, 0, 0.0
            if call.ended_at - progress_at > _get_outcome_timeout_s(record):
                return
            retry_after_s = (call.retry_after_ms or 0) / 1000 if record.is_flex else 0.0
            await asyncio.sleep(retry_after_s or self._runtime.add_jitter(delay_s))
            delay_s = min(_MAX_RETRY_DELAY_S, 2 * delay_s + _RETRY_DELAY_S)
            if record.is_streaming:
                call = await self._resume(record, attempt, next_sequence)
            else:
                call = await self._fetch(record, "fetch")

    async def _resume(self, record: RequestRecord, attempt: int | None, next_sequence: int) -> Call:
        call = self._create_call(record, "resume")
        call.requested_attempt, call.requested_sequence = attempt, next_sequence
        return await self._make_call(
            record,
            call,
            lambda router_id, recorder: self._transport.resume(
                router_id, record.tenant, record.request_id or "", attempt, next_sequence, recorder
            ),
        )

    async def _fetch(self, record: RequestRecord, kind: CallKind) -> Call:
        wait_s = 0.0 if kind == "check" else _get_poll_wait_s(record)
        return await self._make_call(
            record,
            self._create_call(record, kind),
            lambda router_id, recorder: self._transport.fetch(
                router_id, record.tenant, record.request_id or "", wait_s, recorder
            ),
        )

    def _create_call(
        self, record: RequestRecord, kind: CallKind, affinity_key: str | None = None
    ) -> Call:
        previous_id = record.calls[-1].router_id if record.calls else None
        router_id = self._choosers[record.metro].choose_router(previous_id, affinity_key)
        call = Call(kind, router_id, self._runtime.get_wall_time())
        record.calls.append(call)
        return call

    async def _make_call(
        self,
        record: RequestRecord,
        call: Call,
        send: Callable[[str, CallRecorder], Awaitable[None]],
    ) -> Call:
        """Run `send` until it returns, fails, or its response is silent for too long."""
        loop = asyncio.get_running_loop()
        recorder = CallRecorder(record, call, self._runtime.get_wall_time)
        timer: asyncio.TimerHandle

        def check_silence() -> None:
            nonlocal timer
            silence_s = self._runtime.get_wall_time() - recorder.last_activity_at
            remaining_s = self._get_silence_timeout_s(record, call) - silence_s
            if remaining_s > 0.001:
                timer = loop.call_later(min(remaining_s, SILENCE_TIMEOUT_S), check_silence)
            else:
                timeout.reschedule(loop.time())

        timer = loop.call_later(SILENCE_TIMEOUT_S, check_silence)
        try:
            async with asyncio.timeout(None) as timeout:
                await send(call.router_id, recorder)
        except UnreachableError:
            call.result = "unreachable"
        except (ConnectionError, TimeoutError):
            pass  # `call.result` stays "broken" unless the response had already ended.
        finally:
            timer.cancel()
        call.ended_at = self._runtime.get_wall_time()
        self._choosers[record.metro].record_call(call)
        return call

    def _get_silence_timeout_s(self, record: RequestRecord, call: Call) -> float:
        if call.kind == "fetch":
            return 2 * _get_poll_wait_s(record)
        can_resume = record.is_streaming and self._has_request_ids and not record.is_stock_sdk
        if call.kind == "submit" and not can_resume:
            return _get_outcome_timeout_s(record)
        if call.kind in ("submit", "resume") and call.first_token_at is None:
            if record.is_flex:
                return _get_outcome_timeout_s(record)
            return SILENCE_TIMEOUT_S + get_deadline_ms(record) / 1000
        return SILENCE_TIMEOUT_S


def _get_outcome_timeout_s(record: RequestRecord) -> float:
    if record.is_interactive_stream:
        return OUTCOME_TIMEOUT_S
    queue_s = get_deadline_ms(record) / 1000 if record.is_flex else 0.0
    return queue_s + OUTCOME_TIMEOUT_S + record.output_tokens / _SLOWEST_TOKENS_PER_S


def _get_poll_wait_s(record: RequestRecord) -> float:
    return _FLEX_POLL_WAIT_S if record.is_flex else SILENCE_TIMEOUT_S / 2


def _is_retryable(call: Call) -> bool:
    status = call.http_status
    is_transient = status in _SDK_RETRY_STATUSES or status >= HTTPStatus.INTERNAL_SERVER_ERROR
    return is_transient and not call.is_retry_forbidden


def _create_record(request: Request, scheduled_at: float) -> RequestRecord:
    row = request.row
    return RequestRecord(
        label=request.label,
        metro=row.metro,
        tenant=row.tenant,
        prompt_tokens=row.prompt_tokens,
        output_tokens=row.output_tokens,
        is_streaming=row.is_streaming,
        scheduled_at=scheduled_at,
        sent_at=scheduled_at,
        previous_prompt_tokens=request.earlier_turns[-1][0] if request.earlier_turns else 0,
        prefix_tokens=row.prefix_tokens,
        has_idempotency_key=request.idempotency_key is not None,
        is_flex=request.is_flex,
        requested_deadline_ms=request.deadline_ms,
        is_stock_sdk=request.is_stock_sdk,
    )
