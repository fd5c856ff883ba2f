"""Reads tenants' usage from every metro. Each metro's first router runs its `UsageMeter`."""

import asyncio
import contextlib
import math
from typing import Annotated

import msgspec

from hearthline.archive.meter import UsageMeter
from hearthline.archive.totals import Totals
from hearthline.billing.buckets import (
    MAX_RESULT_COUNT,
    MINUTE_S,
    Counts,
    Group,
    Row,
    TooManyResultsError,
    UsageQuery,
    add_results,
)
from hearthline.journal.archive_position import open_archive
from hearthline.journal.sessions import Membership
from hearthline.objects.interface import ObjectStore
from hearthline.protocol.errors import Failure, RequestError
from hearthline.registry.key_proofs import KeyProof
from hearthline.router import failures
from hearthline.router.admission.tenants import Tenants
from hearthline.router.metros.first_routers import FirstRouterMethod, FirstRouters
from hearthline.router.rpc.methods import PeerUnavailableError
from hearthline.router.tenant_slots import TenantSlots
from hearthline.runtime import Runtime
from hearthline.storage_errors import StorageError
from hearthline.store.interface import Store

QUERY_TIMEOUT_S = 30.0

_REFRESH_INTERVAL_S = 1.0
_MAX_AGE_S = 5.0
"""A meter that has not reached the log's end for this long gives no answer."""
_LOAD_TIMEOUT_S = 20.0
_IDLE_TIMEOUT_S = 6 * 3600.0
_MAX_RUNNING_QUERIES = 4
_TOO_MANY_RESULTS = Failure(
    400,
    "invalid_request",
    f"The query has over {MAX_RESULT_COUNT} results. Lower `limit`, or group by fewer fields.",
    "limit",
)


class _UsageCall(msgspec.Struct, frozen=True):
    tenant: str
    key: KeyProof
    query: UsageQuery


class _UsageAnswer(msgspec.Struct, frozen=True):
    rows: list[Row]
    first_minute: Annotated[int, msgspec.Meta(ge=0, le=10**9)]
    """The metro's log lacks usage of earlier minutes, which an old release has exported."""


_READ_USAGE = FirstRouterMethod[_UsageCall, _UsageAnswer]("read_usage", _UsageCall, _UsageAnswer)
_READ_COSTS = FirstRouterMethod[tuple[int, list[str]], list[int]](
    "read_costs", tuple[int, list[str]], list[int]
)


class Metering:
    """Answers queries of a tenant's usage and costs across the fleet.

    A meter starts at its first use, so a fleet without queries and spend limits runs none.
    """

    def __init__(
        self,
        runtime: Runtime,
        membership: Membership,
        store: Store,
        objects: ObjectStore,
        tenants: Tenants,
        first_routers: FirstRouters,
    ) -> None:
        self._runtime = runtime
        self._membership = membership
        self._store = store
        self._objects = objects
        self._tenants = tenants
        self._first_routers = first_routers
        self._meter: UsageMeter | None = None
        self._task: asyncio.Task[None] | None = None
        self._used_at = self._refreshed_at = -math.inf
        self._has_failed = False
        self._query_slots = TenantSlots(1, _MAX_RUNNING_QUERIES)
        first_routers.register_handler(_READ_USAGE, self._answer_usage)
        first_routers.register_handler(_READ_COSTS, self._answer_costs)

    async def read_usage(
        self, tenant: str, key: KeyProof, query: UsageQuery
    ) -> dict[Group, Counts]:
        """Return the whole fleet's sums, or raise `RequestError`. No result is partial."""
        sums: dict[Group, Counts] = {}
        first_minutes = [0]

        async def add_metro(metro: str) -> None:
            try:
                async with asyncio.timeout(QUERY_TIMEOUT_S):
                    call = _UsageCall(tenant, key, query)
                    answer = await self._first_routers.call(metro, _READ_USAGE, call)
                add_results(sums, answer.rows)
                first_minutes.append(answer.first_minute)
            except (PeerUnavailableError, TimeoutError):
                message = f"The metro {metro}, which may have some of the usage, does not answer."
                raise RequestError(Failure(503, "metro_unavailable", message)) from None
            except TooManyResultsError:
                raise RequestError(_TOO_MANY_RESULTS) from None

        try:
            async with asyncio.TaskGroup() as group:
                for metro in self._first_routers.list_metros():
                    group.create_task(add_metro(metro))
        except ExceptionGroup as errors:
            raise errors.exceptions[0] from None
        if query.start_minute < (first_minute := max(first_minutes)):
            raise _create_incomplete_period_error(first_minute * MINUTE_S)
        return sums

    async def read_costs(self, metro: str, month: int, names: list[str]) -> list[int] | None:
        """Return what `metro` has billed to each of `names`, or None if it cannot tell."""
        with contextlib.suppress(PeerUnavailableError, RequestError):
            costs = await self._first_routers.call(metro, _READ_COSTS, (month, names))
            return costs if len(costs) == len(names) else None
        return None

    async def _answer_usage(self, call: _UsageCall, caller_metro: str) -> _UsageAnswer:
        self._tenants.check_key_proof(call.key, call.tenant, caller_metro, is_admin=True)
        meter = await self._wait_for_meter()
        try:
            async with self._query_slots.hold_slot(call.tenant):
                first_minute = await Totals(meter.archive).read_start_time(MINUTE_S)
                return _UsageAnswer(await meter.read_usage(call.tenant, call.query), first_minute)
        except StorageError:
            raise RequestError(failures.ARCHIVE_UNAVAILABLE) from None
        except TooManyResultsError:
            raise RequestError(_TOO_MANY_RESULTS) from None

    async def _answer_costs(self, request: tuple[int, list[str]], _: str) -> list[int]:
        (month, names), meter = request, await self._wait_for_meter()
        return [meter.get_cost(month, name) for name in names]

    async def _wait_for_meter(self) -> UsageMeter:
        get_time = self._runtime.get_time
        self._used_at = started_at = get_time()
        self._task = self._task or self._runtime.spawn_task(self._run_meter())
        while not self._meter or get_time() > self._refreshed_at + _MAX_AGE_S:
            if self._has_failed or not self._task or get_time() > started_at + _LOAD_TIMEOUT_S:
                raise RequestError(failures.ARCHIVE_UNAVAILABLE)
            await asyncio.sleep(0.02)
        return self._meter

    async def _run_meter(self) -> None:
        runtime = self._runtime
        try:
            while (
                self._membership.is_first_member
                and runtime.get_time() < self._used_at + _IDLE_TIMEOUT_S
            ):
                try:
                    if not self._meter:
                        archive, _ = await open_archive(self._store, self._objects)
                        self._meter = UsageMeter(archive, runtime.get_wall_time)
                    await self._meter.refresh()
                    self._refreshed_at, self._has_failed = runtime.get_time(), False
                except StorageError:
                    self._has_failed = True
                await asyncio.sleep(_REFRESH_INTERVAL_S)
        finally:
            self._meter = self._task = None
            self._refreshed_at, self._has_failed = -math.inf, False


def _create_incomplete_period_error(start_time: int) -> RequestError:
    message = (
        f"`start_time` must be {start_time} or later. Earlier usage is incomplete here, "
        "because it was exported before an upgrade. The operator has its records."
    )
    return RequestError(Failure(400, "usage_incomplete", message, "start_time"))
