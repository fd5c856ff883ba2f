"""The admin routes of single homes, of their ranking, and of their pay."""

import asyncio
import logging
from typing import Annotated, TypeVar

import msgspec
from aiohttp import web

from hearthline.billing.totals import HOUR_S
from hearthline.ledger.pay import MonthName, TermsChange, build_statements
from hearthline.ledger.records import TICKS_PER_S, Counts, format_month, sum_labels
from hearthline.protocol.home_calls import MAX_LOG_TEXT_LENGTH, LogQuery, LogRecord
from hearthline.router.admin.access import check_scope, describe_caller
from hearthline.router.admin.monitor import Monitor, escape_text
from hearthline.router.admin.schema import (
    MAX_SHOWN_HOURS,
    GpuDetails,
    GpuHourView,
    Home,
    HomeDetails,
    HomeOrder,
    PayoutReport,
    RankedHome,
)
from hearthline.router.admin.summaries import rank_homes
from hearthline.router.core import Router
from hearthline.router.fleet.node_link import Gpu
from hearthline.router.ledger.home_calls import HomeCallError, HomeCalls
from hearthline.router.ledger.recent import MAX_WINDOW_S, HomeStatistics
from hearthline.router.ledger.service import LedgerService
from hearthline.storage_errors import StorageError

_HOURS_TIMEOUT_S = 5.0
_T = TypeVar("_T")
_logger = logging.getLogger(__name__)


class _RankingQuery(msgspec.Struct):
    sort: HomeOrder = "missed"
    limit: Annotated[int, msgspec.Meta(ge=1)] = 20
    window_s: Annotated[float, msgspec.Meta(gt=0, le=MAX_WINDOW_S)] = MAX_WINDOW_S


class _HomeQuery(msgspec.Struct):
    hours: Annotated[int, msgspec.Meta(ge=0, le=MAX_SHOWN_HOURS)] = 24


class _PayoutQuery(msgspec.Struct):
    month: MonthName | None = None


class LedgerRoutes:
    def __init__(self, router: Router, ledger: LedgerService, monitor: Monitor) -> None:
        self._router = router
        self._ledger = ledger
        self._monitor = monitor
        self._home_calls = HomeCalls(router, ledger)

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/home-ranking", self._rank_homes),
            web.get("/homes/{node_id}", self._describe_home),
            web.get("/homes/{node_id}/logs", self._read_logs),
            web.get("/usage/payouts", self._report_payouts),
            web.get("/payout-rates", self._get_rates),
            web.post("/payout-rates", self._change_rates),
        ]

    async def _rank_homes(self, request: web.Request) -> web.Response:
        query = _parse_query(request, _RankingQuery)
        figures = await self._ledger.read_recent_statistics(query.window_s)
        homes = [
            RankedHome(home, figures.get(home.node_id) or HomeStatistics())
            for home in self._monitor.list_homes()
        ]
        return _create_response(rank_homes(homes, query.sort)[: query.limit])

    async def _describe_home(self, request: web.Request) -> web.Response:
        query, home = _parse_query(request, _HomeQuery), self._find_home(request)
        node = self._router.fleet.nodes.get(home.node_id)
        figures = await self._ledger.read_recent_statistics(MAX_WINDOW_S)
        gpus = list(map(_describe_gpu, node.gpus if node else ()))
        details = HomeDetails(home, figures.get(home.node_id) or HomeStatistics(), gpus)
        if not query.hours:
            return _create_response(details)
        end_hour = int(self._router.runtime.get_wall_time() // HOUR_S) + 1
        try:
            async with asyncio.timeout(_HOURS_TIMEOUT_S):
                store = await self._ledger.open_current_store(0)
                hours = range(end_hour - query.hours, end_hour)
                totals = await store.read_home_hours(home.node_id, hours)
            details.hours = [_describe_hour(*key, totals[key]) for key in sorted(totals)]
        except (StorageError, TimeoutError) as error:
            details.ledger_error = str(error) or f"no answer within {_HOURS_TIMEOUT_S:g} s"
        return _create_response(details)

    async def _read_logs(self, request: web.Request) -> web.Response:
        check_scope(request, "homes")
        query, node_id = _parse_query(request, LogQuery), self._find_home(request).node_id
        if not ((node := self._router.fleet.nodes.get(node_id)) and node.hello):
            raise web.HTTPServiceUnavailable(text=f"{node_id} has no link")
        if not node.hello.accepts_calls:
            raise web.HTTPConflict(text=f"the agent of {node_id} is too old to send logs")
        try:
            page = await self._home_calls.read_logs(node, query)
        except HomeCallError as error:
            raise web.HTTPServiceUnavailable(text=f"{node_id} sent no logs: {error}") from error
        return _create_response(list(map(_escape_record, page.records[-query.limit :])))

    async def _report_payouts(self, request: web.Request) -> web.Response:
        current_month = format_month(self._router.runtime.get_wall_time())
        month = _parse_query(request, _PayoutQuery).month or current_month
        store = await self._ledger.open_current_store(0)
        totals, terms = (await store.read_month(month)).gpus, await store.read_schedule()
        metro, problems = self._router.config.metro, await self._ledger.list_problems(month)
        statements = build_statements(month, metro, totals, terms.find_terms(month))
        return _create_response(PayoutReport(month, statements, month < current_month, problems))

    async def _get_rates(self, request: web.Request) -> web.Response:
        return _create_response(await (await self._ledger.open_store()).read_schedule())

    async def _change_rates(self, request: web.Request) -> web.Response:
        change = msgspec.json.decode(await request.read(), type=TermsChange)
        schedule = await self._ledger.change_terms(change)
        details = {"change": msgspec.to_builtins(change)} | describe_caller(request)
        _logger.info("pay rates changed", extra=details)
        return _create_response(schedule)

    def _find_home(self, request: web.Request) -> Home:
        node_id, metro = request.match_info["node_id"], self._router.config.metro
        if self._router.registry.current.revoked_homes.get(node_id) == metro:
            return Home(node_id, metro, "revoked")
        for home in self._monitor.list_homes():
            if home.node_id == node_id:
                return home
        raise web.HTTPNotFound(text=f"{metro} has no home {node_id!r}")


def _escape_record(record: LogRecord) -> LogRecord:
    process, level = escape_text(record.process)[:20], escape_text(record.level)[:20]
    text = escape_text(record.text)[:MAX_LOG_TEXT_LENGTH]
    return LogRecord(record.wall_time, process, level, text)


def _describe_gpu(gpu: Gpu) -> GpuDetails:
    info, state = gpu.info, gpu.state
    return GpuDetails(
        escape_text(info.model),
        escape_text(info.model_version),
        info.context_tokens,
        info.slots,
        state.allowed_slots,
        state.used_slots,
        state.flex_slots,
        info.active_watts,
        state.prefill_tokens_per_s,
        state.decode_tokens_per_s,
    )


def _describe_hour(hour: int, gpu_index: int, counts: Counts) -> GpuHourView:
    return GpuHourView(
        hour * HOUR_S,
        gpu_index,
        sum_labels(counts, "prompt_tokens"),
        sum_labels(counts, "completion_tokens"),
        counts["busy_ticks"] / TICKS_PER_S,
        counts["available_ticks"] / TICKS_PER_S,
        counts["paid_ticks"] / TICKS_PER_S,
        round(counts["energy_j"] / HOUR_S, 2),
        *(counts.get(name, 0) for name in ("attempts", "missed", "lost:reclaimed")),
    )


def _parse_query(request: web.Request, query_type: type[_T]) -> _T:
    return msgspec.convert(dict(request.query), query_type, strict=False)


def _create_response(body: object) -> web.Response:
    return web.json_response(body=msgspec.json.encode(body))
