"""Lets any router describe the whole fleet, by queries over the links between routers.

A router asks one router of each metro, which asks every router of its own. Only the history of
rates comes from earlier polls, so no other figure is older than the call.
"""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from hearthline.archive.concurrency import map_concurrently
from hearthline.billing.totals import HOUR_S
from hearthline.journal.checked_store import CheckedStore
from hearthline.journal.roster import Roster, RosterEntry, StoredRoster
from hearthline.journal.stores import get_witness
from hearthline.ledger.records import format_month
from hearthline.router.admin import summaries
from hearthline.router.admin.clean_share import (
    HISTORY_HOURS,
    StreamsByHour,
    summarize_history,
)
from hearthline.router.admin.monitor import Monitor
from hearthline.router.admin.request_history import read_history
from hearthline.router.admin.schema import (
    CleanHistory,
    FleetView,
    Home,
    HomePage,
    MetroView,
    RequestHistory,
    RouterView,
)
from hearthline.router.admin.summaries import LostStreams, RouterReport
from hearthline.router.admin.traffic import INTERVAL_S, TrafficHistory
from hearthline.router.core import Router
from hearthline.router.ledger.service import LedgerService
from hearthline.router.rpc.methods import Method, PeerUnavailableError
from hearthline.runtime import get_release
from hearthline.storage_errors import StorageError
from hearthline.store.interface import StoreUnavailableError
from hearthline.store.witness.messages import Phase

_ROUTER_TIMEOUT_S = 1.5
_METRO_TIMEOUT_S = 3.5
_HEDGE_DELAY_S = 0.3
"""The time without an answer after which the next router of a metro is asked too."""
_STOP_TIMEOUT_S = 0.3
_MEMBER_CHECK_INTERVAL_S = 0.5
_POLLING_ROUTER_COUNT = 5
"""The routers that poll unasked. If all did, links would grow with the square of their number."""
_VIEWER_TIMEOUT_S = 60.0
_MAX_HISTORY_AGE_S = 10.0

_T = TypeVar("_T")


class _GetRouter(msgspec.Struct):
    metro: str
    router_id: str
    roster: dict[str, RosterEntry]
    has_homes: bool
    """Whether to include the homes.

    Without them, the answer's cost does not grow with their number.
    """
    has_history: bool


class _GetMetro(msgspec.Struct):
    metro: str
    has_history: bool


class _FindHomes(msgspec.Struct):
    metro: str
    text: str
    may_delegate: bool = True


class _FindRequest(msgspec.Struct):
    metro: str
    request_id: str


class _GetStreams(msgspec.Struct):
    metro: str
    merge_timeout_s: float
    """The wait for a merge, after which the answer lacks the newest counts."""


_Query = TypeVar("_Query", _GetRouter, _GetMetro, _FindHomes, _FindRequest, _GetStreams)
_GET_STREAMS = Method[_GetStreams, StreamsByHour](
    "get_streams", _GetStreams, StreamsByHour, is_fleet_wide=True
)
_GET_ROUTER = Method[_GetRouter, RouterReport]("get_router", _GetRouter, RouterReport)
_GET_METRO = Method[_GetMetro, MetroView]("get_metro", _GetMetro, MetroView, is_fleet_wide=True)
_FIND_HOMES = Method[_FindHomes, HomePage]("find_homes", _FindHomes, HomePage, is_fleet_wide=True)
_FIND_REQUEST = Method[_FindRequest, list[RequestHistory]](
    "find_request", _FindRequest, list[RequestHistory], is_fleet_wide=True
)


class Views:
    """Asks the routers of this and other metros for their state, and combines the answers."""

    def __init__(self, router: Router) -> None:
        config = router.config
        self.monitor = Monitor(router)
        self.ledger = LedgerService(router)
        self._router = router
        self._metro, self._router_id = config.metro, config.router_id
        self._get_time = router.runtime.get_time
        self._started_at = self._get_time()
        self._viewed_at = -math.inf
        self._instance_id = router.runtime.generate_secret(8).hex()
        self._witness = get_witness(router.storage.migrated_store.inner_store)
        address = config.advertised_link_address or config.link_address
        self._roster = Roster(config.router_id, address)
        checked_store = CheckedStore(router.store, router.membership.journal_state)
        self._stored_roster = StoredRoster(checked_store, self._roster)
        self._lost_streams = LostStreams(router)
        self._history = TrafficHistory(self._started_at)
        self._register_handler(_GET_ROUTER, self._report_router)
        self._register_handler(_GET_METRO, self._report_metro)
        self._register_handler(_GET_STREAMS, self._read_streams)
        self._register_handler(_FIND_HOMES, self._find_homes)
        self._register_handler(_FIND_REQUEST, self._list_histories)

    async def run(self) -> None:
        """Poll this metro's routers once in each interval, and when its sessions change."""
        polled_state: object = None
        while True:
            membership, now = self._router.membership, self._get_time()
            session_ids = list(membership.members)
            state = now // INTERVAL_S, session_ids
            is_idle = membership.session_id in session_ids[_POLLING_ROUTER_COUNT:] or (
                not membership.session_id and len(session_ids) >= _POLLING_ROUTER_COUNT
            )
            if state != polled_state and (not is_idle or now - self._viewed_at < _VIEWER_TIMEOUT_S):
                polled_state = state
                # In its own task, an error is logged and does not end the router.
                poll = self._router.runtime.spawn_task(self._poll_routers(has_homes=False))
                await asyncio.wait([poll])
                await asyncio.wait([self._router.runtime.spawn_task(self._store_roster())])
            await asyncio.sleep(_MEMBER_CHECK_INTERVAL_S)

    async def announce_stop(self) -> None:
        """Tell the other routers that this one's absence will be no failure."""
        self._roster.remove_router(self._router_id)
        await _try_call(self._publish_roster(), _STOP_TIMEOUT_S)

    async def forget_router(self, router_id: str) -> bool:
        """Stop expecting a router, and return whether it was known. A running one returns."""
        if router_id not in self._roster.entries or router_id == self._router_id:
            return False
        self._roster.remove_router(router_id)
        await self._publish_roster()
        return True

    def list_metros(self) -> list[str]:
        return sorted({self._metro, *(metro.name for metro in self._router.config.metros)})

    async def describe_fleet(self, selected_name: str) -> FleetView:
        async def fetch_metro(name: str) -> MetroView:
            query = _GetMetro(name, has_history=selected_name in ("", name))
            view = await _try_call(self._ask_metro(_GET_METRO, query, self._report_metro))
            return view or MetroView(name, ["no router answers"])

        metros = await asyncio.gather(*map(fetch_metro, self.list_metros()))
        return summaries.summarize_fleet(metros, selected_name)

    async def describe_metro(self, *, has_history: bool) -> MetroView:
        self._viewed_at = self._get_time()
        (reports, silent_routers), journal = await asyncio.gather(
            self._poll_routers(has_homes=True),
            _try_call(self.monitor.sample_journal(), _ROUTER_TIMEOUT_S),
        )
        rates = self._history.compute_recent_rates(self._get_time())
        view = summaries.summarize_metro(
            self._metro, reports, silent_routers, journal, rates, is_entry=self.monitor.is_entry
        )
        view.history = self._history.list_rates(self._get_time()) if has_history else []
        return view

    async def describe_clean_history(self, metro: str) -> CleanHistory:
        async def fetch_streams(name: str) -> StreamsByHour | None:
            with contextlib.suppress(StorageError):
                # A hedged call would start a second merge.
                timeout_s = _ROUTER_TIMEOUT_S if name == self._metro else _HEDGE_DELAY_S / 2
                query = _GetStreams(name, timeout_s)
                call = self._ask_metro(_GET_STREAMS, query, self._read_streams)
                return await _try_call(call, _METRO_TIMEOUT_S)
            return None

        names = [metro] if metro else self.list_metros()
        results = dict(zip(names, await asyncio.gather(*map(fetch_streams, names)), strict=True))
        unreachable_names = [name for name in names if results[name] is None]
        now = self._router.runtime.get_wall_time()
        return summarize_history(filter(None, results.values()), now, unreachable_names)

    async def search_homes(self, text: str, metro: str) -> HomePage:
        names = [metro] if metro else self.list_metros()
        calls = (
            _try_call(self._ask_metro(_FIND_HOMES, _FindHomes(name, text), self._find_homes))
            for name in names
        )
        pages = await asyncio.gather(*calls)
        return HomePage(
            summaries.select_listed_homes(home for page in pages if page for home in page.homes),
            sum(page.match_count for page in pages if page),
            [name for name, page in zip(names, pages, strict=True) if not page],
        )

    async def find_request(self, metro: str, request_id: str) -> RequestHistory | None:
        """Return a request's history from `metro`.

        Raises `PeerUnavailableError`, or for this router's metro `StoreUnavailableError`.
        """
        histories = await self._ask_metro(
            _FIND_REQUEST, _FindRequest(metro, request_id), self._list_histories
        )
        return histories[0] if histories else None

    async def _publish_roster(self) -> None:
        await asyncio.gather(self._poll_routers(has_homes=False), self._store_roster())

    async def _store_roster(self) -> None:
        """Store the roster in the journal. After a failure, the next poll tries again."""
        with contextlib.suppress(StoreUnavailableError):
            await _try_call(self._stored_roster.merge_copies(), _ROUTER_TIMEOUT_S)

    async def _poll_routers(
        self, *, has_homes: bool
    ) -> tuple[list[RouterReport], list[RouterView]]:
        """Return the reports of this metro's routers, and the routers that gave none."""
        addresses = self._roster.resolve_addresses(self._router.membership.members.values())

        async def poll_router(router_id: str) -> RouterReport | None:
            report: RouterReport | None
            if router_id == self._router_id:
                report = self._build_report(has_homes=has_homes)
            else:
                is_new = self._get_time() - self._started_at < 2 * INTERVAL_S
                query = _GetRouter(self._metro, router_id, self._roster.entries, has_homes, is_new)
                call = self._router.peers.call(addresses[router_id], _GET_ROUTER, query)
                report = await _try_call(call, _ROUTER_TIMEOUT_S)
            if report:
                self._roster.merge_entries(report.roster)
                self._history.fill_gaps(report.history, self._get_time())
                self._history.record_totals(
                    router_id, report.instance_id, report.uptime_s, report.totals, self._get_time()
                )
            return report

        router_ids = list(dict.fromkeys((self._router_id, *addresses)))
        reports = list(filter(None, await asyncio.gather(*map(poll_router, router_ids))))
        removed_ids = {k for k, entry in self._roster.entries.items() if entry.is_removed}
        answering_ids = {report.view.router_id for report in reports}
        silent_ids = addresses.keys() - removed_ids - answering_ids
        silent_addresses = {router_id: addresses[router_id] for router_id in silent_ids}
        self._lost_streams.record_poll(reports, silent_addresses, self._get_time())
        return reports, [RouterView(router_id, "no answer") for router_id in silent_ids]

    def _build_report(self, *, has_homes: bool) -> RouterReport:
        router, monitor = self._router, self.monitor
        unready_state = "draining" if router.readiness.is_withdrawn else "not ready"
        state = "ready" if router.service.is_ready else unready_state
        return RouterReport(
            RouterView(
                self._router_id, state, get_release(), router.requests.count_streams(), True
            ),
            self._instance_id,
            self._get_time() - self._started_at,
            monitor.read_totals(),
            dict(self._roster.entries),
            summaries.sum_homes(monitor.list_homes() if has_homes else []),
            monitor.count_usable_slots() if has_homes else 0,
            router.membership.is_journal_available,
            self._witness.replica_count,
            sum(status.phase is Phase.VOTER for status in self._witness.statuses.values()),
            registry_problem=router.objects.problem
            or router.registry.find_problem()
            or _find_other_store(router),
            uncounted_models=router.execution.dependencies.recounter.list_failed_models(),
            flex_request_count=monitor.count_flex_requests() if has_homes else 0,
            batch_line_count=monitor.count_batch_lines(),
            client_stream_count=monitor.count_client_streams(),
            has_standby=bool(router.config.standby_socket_path),
        )

    async def _find_homes(self, query: _FindHomes) -> HomePage:
        """Return the homes that match `query`.

        Every word of the text must occur in a home's ID, metro, state, reason or release.
        """
        if query.may_delegate:
            reports, _ = await self._poll_routers(has_homes=True)
            reporter = summaries.select_home_reporter(reports)
            if (router_id := reporter.view.router_id) != self._router_id:
                address = reporter.roster[router_id].link_address
                call = self._router.peers.call(
                    address, _FIND_HOMES, replace(query, may_delegate=False)
                )
                if page := await _try_call(call, _ROUTER_TIMEOUT_S):
                    return page
        homes, registry = self.monitor.list_homes(), self._router.registry.current
        if words := set(query.text.lower().split()):
            revoked_ids = (i for i, metro in registry.revoked_homes.items() if metro == self._metro)
            homes += [Home(node_id, self._metro, "revoked") for node_id in revoked_ids]

        def is_match(home: Home) -> bool:
            text = f"{home.node_id} {home.metro} {home.state} {home.reason} {home.release}".lower()
            return all(word in text for word in words)

        matches = list(filter(is_match, homes))
        return HomePage(summaries.select_listed_homes(matches), len(matches))

    async def _read_streams(self, query: _GetStreams) -> StreamsByHour:
        await _try_call(self.ledger.open_current_store(_MAX_HISTORY_AGE_S), query.merge_timeout_s)
        store, now = await self.ledger.open_store(), self._router.runtime.get_wall_time()
        months = {format_month(now - age * HOUR_S) for age in range(0, HISTORY_HOURS + 1, 24)}
        indexes = await map_concurrently(store.read_index, months)
        return {hour: counts for index in indexes for hour, counts in index.streams.items()}

    async def _report_router(self, query: _GetRouter) -> RouterReport:
        if query.router_id != self._router_id:
            raise PeerUnavailableError  # The address now belongs to another router.
        self._roster.merge_entries(query.roster)
        report = self._build_report(has_homes=query.has_homes)
        if query.has_history:
            report.history = self._history.list_rates(self._get_time())
        return report

    async def _report_metro(self, query: _GetMetro) -> MetroView:
        return await self.describe_metro(has_history=query.has_history)

    async def _list_histories(self, query: _FindRequest) -> list[RequestHistory]:
        history = await read_history(self._router.store, self._router.journal, query.request_id)
        return [history] if history else []

    def _register_handler(
        self, method: Method[_Query, _T], handler: Callable[[_Query], Awaitable[_T]]
    ) -> None:
        async def answer_peer(query: _Query) -> _T:
            with contextlib.suppress(StorageError):
                if query.metro == self._metro:
                    return await handler(query)
            raise PeerUnavailableError

        self._router.peers.register_handler(method, answer_peer)

    async def _ask_metro(
        self, method: Method[_Query, _T], query: _Query, handler: Callable[[_Query], Awaitable[_T]]
    ) -> _T:
        """Return the first answer of a router of `query.metro`, or raise `PeerUnavailableError`."""
        if query.metro == self._metro:
            return await handler(query)
        metros = self._router.config.metros
        addresses = [
            a for metro in metros if metro.name == query.metro for a in metro.link_addresses
        ]

        async def ask_after_delay(index: int) -> _T | None:
            await asyncio.sleep(index * min(_HEDGE_DELAY_S, _ROUTER_TIMEOUT_S / len(addresses)))
            call = self._router.peers.call(addresses[index], method, query, metro=query.metro)
            return await _try_call(call)

        tasks = [self._router.runtime.spawn_task(ask_after_delay(i)) for i in range(len(addresses))]
        try:
            with contextlib.suppress(TimeoutError):
                for result in asyncio.as_completed(tasks, timeout=_METRO_TIMEOUT_S):
                    if (answer := await result) is not None:
                        return answer
            raise PeerUnavailableError
        finally:
            for task in tasks:
                task.cancel()


async def _try_call(call: Awaitable[_T], timeout_s: float | None = None) -> _T | None:
    try:
        async with asyncio.timeout(timeout_s):
            return await call
    except (PeerUnavailableError, TimeoutError):
        return None


def _find_other_store(router: Router) -> str:
    own_identity, identities = router.objects.found_identity, router.ingress.metros.store_identities
    metros = [metro for metro, each in identities.items() if own_identity not in (b"", each)]
    return f"{min(metros)} uses another object store, and so has other keys" if metros else ""
