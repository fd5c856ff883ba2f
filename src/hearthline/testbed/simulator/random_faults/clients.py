"""Clients that disconnect, cancel, delete, resume anywhere and repeat idempotency keys."""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from functools import partial
from http import HTTPStatus

from msgspec.structs import replace

from hearthline.testbed.history import Call, CallKind, RequestRecord
from hearthline.testbed.load.transport import CallRecorder
from hearthline.testbed.outcomes import ABANDONED_CODE
from hearthline.testbed.simulator.cluster import SimulatedCluster
from hearthline.testbed.workload.bodies import Request


@dataclass(slots=True)
class RequestActivity:
    """Everything that was done with one request."""

    request: Request
    idempotency_key: str | None = None
    is_background: bool = False
    records: list[RequestRecord] = field(default_factory=list)
    """One for each concurrent client. There are several only with an idempotency key."""
    has_cancelled: bool = False
    has_sent_delete: bool = False
    deleted_at: float = math.inf
    """When a delete was confirmed."""


class RandomClient:
    """Makes a few random calls about a request, through routers of any metro, and leaves."""

    def __init__(self, cluster: SimulatedCluster, activity: RequestActivity) -> None:
        self._cluster = cluster
        self._activity = activity
        self._rng = cluster.runtime.rng
        self._get_wall_time = cluster.runtime.get_wall_time
        self._attempt: int | None = None
        self._next_sequence = 0
        request, now = activity.request, self._get_wall_time()
        row = request.row
        self._record = RequestRecord(
            request.label,
            row.metro,
            row.tenant,
            row.prompt_tokens,
            row.output_tokens,
            row.is_streaming,
            now,
            now,
        )
        activity.records.append(self._record)

    async def run(self) -> None:
        actions = (self._resume, self._fetch, self._cancel, self._delete)
        await self._submit()
        for _ in range(self._rng.randint(0, 6)):
            await asyncio.sleep(self._draw_delay_s())
            if self._record.request_id:
                await self._rng.choices(actions, (8, 4, 1, 1))[0](self._record.request_id)
            elif self._activity.idempotency_key:
                await self._submit()

    async def _submit(self) -> None:
        activity = self._activity
        router_id = self._rng.choice(self._cluster.plan.metros[self._record.metro].router_ids)
        submit = partial(
            self._cluster.transport.submit,
            router_id,
            activity.request,
            activity.request.label,
            idempotency_key=activity.idempotency_key,
            is_background=activity.is_background,
        )
        await self._make_call(self._create_call("submit", router_id), submit)

    async def _resume(self, request_id: str) -> None:
        if self._rng.random() < 0.2:
            self._attempt, self._next_sequence = None, 0
        call = self._create_call("resume")
        # A stock SDK names no attempt, which can work only until the first abandonment.
        omits_attempt = self._attempt == 1 and self._rng.random() < 0.5
        cursor = call.requested_attempt, call.requested_sequence = (
            None if omits_attempt else self._attempt,
            self._next_sequence,
        )
        arguments = call.router_id, self._record.tenant, request_id, *cursor
        await self._make_call(call, partial(self._cluster.transport.resume, *arguments))

    async def _fetch(self, request_id: str) -> None:
        call = self._create_call("fetch")
        arguments = call.router_id, self._record.tenant, request_id, self._rng.choice((0, 1, 30))
        await self._make_call(call, partial(self._cluster.transport.fetch, *arguments))

    async def _cancel(self, request_id: str) -> None:
        self._activity.has_cancelled = True
        call = self._create_call("fetch")
        arguments = call.router_id, self._record.tenant, request_id
        await self._make_call(call, partial(self._cluster.transport.cancel, *arguments))

    async def _delete(self, request_id: str) -> None:
        activity = self._activity
        activity.has_cancelled = activity.has_sent_delete = True
        call = self._create_call("fetch")
        arguments = call.router_id, self._record.tenant, request_id
        await self._make_call(call, partial(self._cluster.transport.delete, *arguments))
        if call.http_status == HTTPStatus.OK:
            activity.deleted_at = min(activity.deleted_at, call.ended_at)

    def _create_call(self, kind: CallKind, router_id: str | None = None) -> Call:
        router_id = router_id or self._rng.choice(list(self._cluster.routers))
        call = Call(kind, router_id, self._get_wall_time())
        self._record.calls.append(call)
        return call

    async def _make_call(self, call: Call, send: Callable[[CallRecorder], Awaitable[None]]) -> None:
        with contextlib.suppress(ConnectionError, TimeoutError):
            async with asyncio.timeout(self._draw_delay_s()):
                await send(CallRecorder(self._record, call, self._get_wall_time))
        call.ended_at = self._get_wall_time()
        if call.events:
            span = call.events[-1]
            self._attempt, self._next_sequence = (
                span.attempt,
                span.first_sequence + span.event_count,
            )
        if call.error_code == ABANDONED_CODE:
            self._attempt, self._next_sequence = call.next_attempt, 0

    def _draw_delay_s(self) -> float:
        return self._rng.uniform(0, self._rng.choice((0.15, 2, 10)))


async def run_random_clients(cluster: SimulatedCluster, request: Request) -> RequestActivity:
    """Start at the request's arrival time, counted from now."""
    rng = cluster.runtime.rng
    request = replace(request, is_flex=rng.random() < 0.15)
    idempotency_key = request.label if rng.random() < 0.5 else None
    activity = RequestActivity(request, idempotency_key, is_background=rng.random() < 0.25)

    async def run_client(delay_s: float) -> None:
        await asyncio.sleep(request.row.arrival_ms / 1000 + delay_s)
        await RandomClient(cluster, activity).run()

    repeat_count = rng.randint(0, 2) if idempotency_key else 0
    delays_s = [rng.choice((0, 0.1, 5)) * rng.random() for _ in range(repeat_count)]
    await asyncio.gather(*map(run_client, [0.0, *delays_s]))
    return activity
