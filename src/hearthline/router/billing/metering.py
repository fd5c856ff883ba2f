"""Reads tenants' usage from every metro. Each metro's first router runs its `UsageMeter`."""

import asyncio
import contextlib
import math
import sys
from typing import Annotated, NamedTuple

import msgspec

from hearthline.archive.meter import UsageMeter
from hearthline.archive.months import get_month_start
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
from hearthline.billing.spend import MetroCosts, get_period, sum_costs
from hearthline.journal.archive_position import MAX_USAGE_DELAY_S, open_archive, read_journal_view
from hearthline.journal.requests import RequestJournal
from hearthline.journal.sessions import Membership
from hearthline.objects.interface import ObjectStore
from hearthline.protocol.errors import Failure, RequestError
from hearthline.registry.key_proofs import KeyProof
from hearthline.router import failures
from hearthline.router.admission.tenants import Tenants
from hearthline.router.billing.removed_metros import RemovedMetros
from hearthline.router.concurrency import run_concurrently
from hearthline.router.metros.first_routers import FirstRouterMethod, FirstRouters
from hearthline.router.rpc.methods import PeerUnavailableError
from hearthline.router.tenant_slots import TenantSlots
from hearthline.runtime import Runtime
from hearthline.storage_errors import DamagedDataError, StorageError
from hearthline.store.interface import Store

QUERY_TIMEOUT_S = 30.0
MAX_SCAN_AGE_S = 30.0
"""A complete `SpendAnswer` has every request that was committed this long ago."""

_REFRESH_INTERVAL_S = 1.0
_MAX_AGE_S = 5.0
"""A meter that has not reached the log's end for this long gives no answer."""
_LOAD_TIMEOUT_S = 20.0
_SPEND_TIMEOUT_S = 1.5
"""Below the timeout of a poll, so that a coordinator can tell a slow store from a failed metro."""
_IDLE_TIMEOUT_S = 6 * 3600.0
_SCAN_INTERVAL_S = 10.0
_SCAN_IDLE_TIMEOUT_S = 120.0
_MAX_RUNNING_QUERIES = 16
"""Each holds up to `MAX_RESULT_COUNT` results, which is 4 MB."""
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


class SpendQuery(msgspec.Struct, frozen=True):
    month: Annotated[int, msgspec.Meta(ge=0, le=12_000)]
    period: int
    """The first period that `MetroCosts.settled` leaves out."""
    name_lists: list[list[str]]
    """For each limit, the TENANT/SCOPE of each cost that counts against it."""


class SpendAnswer(msgspec.Struct, frozen=True):
    costs: list[MetroCosts]
    is_complete: bool
    """False while the archiver lags. `costs` are then lower bounds."""


class _Scan(NamedTuple):
    """A scan of the journal's reservations. It misses the finished requests that the log lacks."""

    started_at: float
    end_journal_s: float
    finished_ids: list[str]
    """The requests of earlier scans that it did not find."""


_READ_SPEND = FirstRouterMethod[SpendQuery, SpendAnswer]("read_spend", SpendQuery, SpendAnswer)
_READ_USAGE = FirstRouterMethod[_UsageCall, _UsageAnswer]("read_usage", _UsageCall, _UsageAnswer)
_READ_COSTS = FirstRouterMethod[tuple[int, list[str]], list[int]](
    "read_costs", tuple[int, list[str]], list[int]
)
"""What release 0.9.0 has instead of `_READ_SPEND`. A fleet has both during its upgrade."""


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
        journal: RequestJournal,
        tenants: Tenants,
        first_routers: FirstRouters,
        removed_metros: RemovedMetros,
    ) -> None:
        self._runtime = runtime
        self._membership = membership
        self._store = store
        self._objects = objects
        self._journal = journal
        self._tenants = tenants
        self._first_routers = first_routers
        self._removed_metros = removed_metros
        self._meter: UsageMeter | None = None
        self._task: asyncio.Task[None] | None = None
        self._used_at = self._refreshed_at = -math.inf
        self._spend_read_at = self._scanned_at = -math.inf
        """The second is the start of the last scan that the log has caught up with."""
        self._scan: _Scan | None = None
        self._archived_at = -math.inf
        """A wall time before which the log is known to have all usage."""
        self._has_failed = False
        self._query_slots = TenantSlots(1, _MAX_RUNNING_QUERIES)
        first_routers.register_handler(_READ_USAGE, self._answer_usage)
        first_routers.register_handler(_READ_SPEND, self._answer_spend)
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

        await run_concurrently(add_metro, self._first_routers.list_all_metros())
        try:
            start_at = await self._removed_metros.read_start_time()
        except StorageError:
            raise RequestError(failures.ARCHIVE_UNAVAILABLE) from None
        first_minutes.append(math.ceil(start_at / MINUTE_S))
        if query.start_minute < (first_minute := max(first_minutes)):
            raise _create_incomplete_period_error(first_minute * MINUTE_S)
        return sums

    async def read_spend(self, metro: str, query: SpendQuery) -> SpendAnswer:
        """Return the costs in `metro`, or raise its `RequestError`, or `PeerUnavailableError`."""
        try:
            answer = await self._first_routers.call(metro, _READ_SPEND, query)
        except PeerUnavailableError:
            request = query.month, [names[0] for names in query.name_lists]
            costs = await self._first_routers.call(metro, _READ_COSTS, request)
            answer = SpendAnswer([MetroCosts(each, each, each) for each in costs], False)
        if len(answer.costs) != len(query.name_lists):
            raise PeerUnavailableError
        return answer

    async def _answer_usage(self, call: _UsageCall, caller_metro: str) -> _UsageAnswer:
        self._tenants.check_key_proof(call.key, call.tenant, caller_metro, is_admin=True)
        meter = await self._wait_for_meter()
        try:
            async with self._query_slots.hold_slot(call.tenant):
                await self._check_archiver(call.query.end_minute * MINUTE_S)
                first_minute = await Totals(meter.archive).read_start_time(MINUTE_S)
                return _UsageAnswer(await meter.read_usage(call.tenant, call.query), first_minute)
        except DamagedDataError:
            raise RequestError(failures.ARCHIVE_DAMAGED) from None
        except StorageError:
            raise RequestError(failures.ARCHIVE_UNAVAILABLE) from None
        except TooManyResultsError:
            raise RequestError(_TOO_MANY_RESULTS) from None

    async def _check_archiver(self, end_at: float) -> None:
        """Raise `RequestError` if the log may lack usage from before the wall time `end_at`."""
        now = self._runtime.get_wall_time()
        if end_at > self._archived_at:
            lag_s = (await read_journal_view(self._store)).unarchived_s
            self._archived_at = now - max(lag_s, MAX_USAGE_DELAY_S)
            if lag_s and end_at > self._archived_at:
                raise RequestError(failures.ARCHIVE_UNAVAILABLE)

    async def _answer_costs(self, request: tuple[int, list[str]], _: str) -> list[int]:
        (month, names), meter = request, await self._wait_for_meter()
        return [meter.get_cost(month, name) for name in names]

    async def _answer_spend(self, query: SpendQuery, _: str) -> SpendAnswer:
        self._spend_read_at = self._runtime.get_time()
        meter = await self._wait_for_meter(_SPEND_TIMEOUT_S)
        # The month's costs lack the bills of earlier periods, so those must not be subtracted.
        costs, period = [], max(query.period, get_period(get_month_start(query.month)))
        for name, *replaced_names in query.name_lists:
            # No holder of the limit counts a replaced key's requests, so all of those are settled.
            replaced = (meter.get_spend(each, query.month, sys.maxsize) for each in replaced_names)
            costs.append(sum_costs([meter.get_spend(name, query.month, period), *replaced]))
        return SpendAnswer(costs, self._runtime.get_time() < self._scanned_at + MAX_SCAN_AGE_S)

    async def _refresh_meter(self, meter: UsageMeter) -> None:
        """Follow the log, and while coordinators poll, scan the journal's reservations."""
        now, scan = self._runtime.get_time(), self._scan
        is_archived = scan is not None and await self._is_archived(scan)
        await meter.refresh()
        if scan and is_archived:
            meter.unbilled_costs.remove_reservations(scan.finished_ids)
            self._scanned_at, self._scan = scan.started_at, None
        is_polled = now < self._spend_read_at + _SCAN_IDLE_TIMEOUT_S
        if is_polled and not self._scan and now >= self._scanned_at + _SCAN_INTERVAL_S:
            with contextlib.suppress(StorageError):
                self._scan = await self._scan_reservations(meter)

    async def _is_archived(self, scan: _Scan) -> bool:
        """Return whether the log has every outcome that was committed before the scan's end."""
        try:
            position = (await read_journal_view(self._store)).position
        except StorageError:
            return False
        return position is not None and position.archived_journal_s > scan.end_journal_s

    async def _scan_reservations(self, meter: UsageMeter) -> _Scan:
        started_at, metro = self._runtime.get_time(), self._first_routers.metro
        reservations = {
            each.request_id: each.record.reservation
            async for page in self._journal.scan_records(metro, self._runtime.get_wall_time())
            for each in page
            if each.record.reservation
        }
        end_journal_s = (await read_journal_view(self._store)).time_s
        return _Scan(started_at, end_journal_s, meter.unbilled_costs.add_reservations(reservations))

    async def _wait_for_meter(self, timeout_s: float = _LOAD_TIMEOUT_S) -> UsageMeter:
        get_time = self._runtime.get_time
        self._used_at = started_at = get_time()
        self._task = self._task or self._runtime.spawn_task(self._run_meter())
        while not self._meter or get_time() > self._refreshed_at + _MAX_AGE_S:
            if self._has_failed or not self._task or get_time() > started_at + timeout_s:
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
                    await self._refresh_meter(self._meter)
                    self._refreshed_at, self._has_failed = runtime.get_time(), False
                except StorageError:
                    self._has_failed = True
                await asyncio.sleep(_REFRESH_INTERVAL_S)
        finally:
            self._meter = self._task = self._scan = None
            self._scanned_at = -math.inf
            self._refreshed_at, self._has_failed = -math.inf, False


def _create_incomplete_period_error(start_time: int) -> RequestError:
    message = (
        f"`start_time` must be {start_time} or later. Earlier usage is incomplete here, "
        "because of an upgrade or of a metro's removal. The operator has its records."
    )
    return RequestError(Failure(400, "usage_incomplete", message, "start_time"))
