"""Writes this router's observations to the ledger of each home's metro, and reads its own.

The archiver writes the pay for tokens. See `ledger/payments.py`.
"""

import asyncio
import contextlib
import functools
import logging
import math
from collections import defaultdict, deque
from collections.abc import Awaitable
from typing import Annotated, Any, TypeVar

import msgspec

from hearthline.archive.encoding import encode_object
from hearthline.billing.totals import HOUR_S
from hearthline.jobs import process_items
from hearthline.journal.archive_position import open_archive, read_journal_view
from hearthline.ledger.pay import Schedule, TermsChange
from hearthline.ledger.records import format_month
from hearthline.ledger.store import DELTA_NAME_PATTERN, LedgerStore, format_delta_name, parse_hour
from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.router.core import Router
from hearthline.router.ledger.availability import AvailabilityMonitor
from hearthline.router.ledger.recent import HomeStatistics
from hearthline.router.ledger.recorder import Recorder
from hearthline.router.rpc.methods import IncomingCall, Method, PeerUnavailableError, StreamMethod
from hearthline.storage_errors import OutageError, StorageError

WRITE_INTERVAL_S = 30.0
"""A router's crash loses the observations of at most this long, while the store is available."""
MAX_QUEUED_BYTES = 64 << 20
"""The limit for each metro, beyond which the oldest unwritten deltas are dropped."""

_MERGE_INTERVAL_S = 300.0
_FORWARDING_INTERVAL_S = 10.0
_ROUTER_TIMEOUT_S = 1.5
_RATES_TIMEOUT_S = 10.0
_STOP_TIMEOUT_S = 2.0
_STOP_RETRY_DELAY_S = 0.2

_T = TypeVar("_T")
_logger = logging.getLogger(__name__)


class _EncodedDelta(msgspec.Struct, frozen=True):
    metro: str
    name: Annotated[str, msgspec.Meta(pattern=DELTA_NAME_PATTERN)]
    data: bytes


_WRITE_DELTA = StreamMethod[_EncodedDelta, None, bool](
    "write_delta", _EncodedDelta, None, bool, is_fleet_wide=True
)
"""A stream method without items, because only such a handler learns the caller's metro."""
_FLUSH = Method[None, bool]("flush_ledger", None, bool)
_SUM_RECENT = Method[float, dict[str, HomeStatistics]](
    "sum_recent", float, dict[str, HomeStatistics]
)


class LedgerService:
    """Queues and writes this router's deltas, merges the metro's, and opens the ledger."""

    def __init__(self, router: Router) -> None:
        self.recorder = router.fleet.observer = Recorder(
            router.config.metro, router.fleet, router.runtime
        )
        self.availability = AvailabilityMonitor(router, self.recorder)
        self._unmerged_paths: list[str] = []
        """The deltas that the last merge left, because they or their hours are damaged."""
        self._unflushed_ids: list[str] = []
        """The routers that did not confirm their writes before the last merge."""
        self._router = router
        self._has_rates = False
        self._store: LedgerStore | None = None
        self._queues = defaultdict[str, deque[_EncodedDelta]](deque)
        """Each metro's unwritten deltas, oldest first."""
        self._writes: dict[str, asyncio.Task[bool]] = {}
        self._recorded_streams: dict[str, float] = {}
        self._merge: asyncio.Task[ObjectStoreUnavailableError | None] | None = None
        self._created_at, self._merged_at = router.runtime.get_time(), -math.inf
        """The second is the start of the last merge that succeeded."""
        router.peers.register_stream_handler(_WRITE_DELTA, self._accept_delta)
        router.peers.register_handler(_FLUSH, lambda _: self._flush_and_read_rates())
        router.peers.register_handler(_SUM_RECENT, self.recorder.sum_recent_statistics)

    async def run(self) -> None:
        jobs, max_age_s = self._router.jobs, 3 * _MERGE_INTERVAL_S
        async with asyncio.TaskGroup() as group:
            group.create_task(self._repeat_writes())
            group.create_task(
                jobs.run_job(
                    "ledger_merge", self._merge_if_due, WRITE_INTERVAL_S, max_age_s=max_age_s
                )
            )
            group.create_task(
                jobs.run_job("ledger_outbox", self._forward_deltas, _FORWARDING_INTERVAL_S)
            )

    async def stop(self) -> None:
        """Write the remaining observations, for at most `_STOP_TIMEOUT_S`."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_STOP_TIMEOUT_S):
                self._start_writes()
                while any(self._queues.values()):
                    await asyncio.wait(self._writes.values())
                    if any(self._queues.values()):
                        await asyncio.sleep(_STOP_RETRY_DELAY_S)
                        self._start_writes()

    def count_queued_bytes(self) -> int:
        return sum(len(delta.data) for queue in self._queues.values() for delta in queue)

    async def list_problems(self, month: str) -> list[str]:
        """Return why the last merge may have left `month` incomplete."""
        problems = [f"the router {each} may have unwritten work" for each in self._unflushed_ids]
        problems += [
            f"some work of the homes of {e} has not reached its ledger"
            for e in await self._forward_deltas()
        ]
        lag_s = (await read_journal_view(self._router.store)).unarchived_s
        if lag_s and format_month(self._router.runtime.get_wall_time() - lag_s) <= month:
            problems.append(f"the tokens of the last {lag_s:.0f} s are not archived yet")
        paths = [p for p in self._unmerged_paths if format_month(parse_hour(p) * HOUR_S) == month]
        if paths:
            problems.append(f"{len(paths)} deltas or their hours are damaged, such as {paths[0]}")
        return problems

    async def open_store(self) -> LedgerStore:
        """Return the ledger's store. It has the archive's name, which a renamed metro keeps."""
        router = self._router
        if not self._store:
            archive, _ = await open_archive(router.store, router.objects)
            self._store = LedgerStore(router.objects, archive.name, router.runtime.generate_secret)
        return self._store

    async def open_current_store(self, max_age_s: float) -> LedgerStore:
        """Return the store, after merging what the metro's routers had observed `max_age_s` ago.

        The merge continues if the caller is cancelled, so a repeated call makes progress.
        """
        oldest_at = self._router.runtime.get_time() - max_age_s
        while self._merged_at < oldest_at:
            if error := await asyncio.shield(self._start_merge()):
                raise error
        return await self.open_store()

    async def change_terms(self, change: TermsChange) -> Schedule:
        month = change.month or format_month(self._router.runtime.get_wall_time())
        schedule = await (await self.open_store()).change_terms(change, month)
        await self._call_routers(_FLUSH, None, self._flush_and_read_rates())
        return schedule

    async def read_recent_statistics(self, window_s: float) -> dict[str, HomeStatistics]:
        """Return the statistics of this metro's homes, from those of its routers that answer."""
        sums = defaultdict[str, HomeStatistics](HomeStatistics)
        own_call = self.recorder.sum_recent_statistics(window_s)
        for result in (await self._call_routers(_SUM_RECENT, window_s, own_call)).values():
            for node_id, statistics in (result or {}).items():
                sums[node_id].add_statistics(statistics)
        return dict(sums)

    async def _repeat_writes(self) -> None:
        runtime = self._router.runtime
        runtime.spawn_task(self._read_first_rates())
        while True:
            await asyncio.sleep(WRITE_INTERVAL_S)
            runtime.spawn_task(self._flush_and_read_rates())

    async def _read_first_rates(self) -> None:
        """Start probes if the rates stay unknown, because time without a probe is never paid."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_RATES_TIMEOUT_S):
                while not self._has_rates:
                    await self._read_rates()
                    await asyncio.sleep(1)
        self.availability.is_probing |= not self._has_rates

    async def _merge_if_due(self) -> None:
        if self._router.runtime.get_time() > self._created_at + _MERGE_INTERVAL_S:
            await self.open_current_store(_MERGE_INTERVAL_S)

    def _start_merge(self) -> asyncio.Task[ObjectStoreUnavailableError | None]:
        if not self._merge or self._merge.done():
            self._merge = self._router.runtime.spawn_task(self._merge_deltas())
        return self._merge

    async def _merge_deltas(self) -> ObjectStoreUnavailableError | None:
        started_at = self._router.runtime.get_time()
        results = await self._call_routers(_FLUSH, None, self._flush_and_read_rates())
        self._unflushed_ids = [name for name, is_written in results.items() if not is_written]
        try:
            self._unmerged_paths = await (await self.open_store()).merge_deltas()
        except StorageError as error:
            return ObjectStoreUnavailableError(str(error))
        self._merged_at = started_at
        return None

    async def _flush_and_read_rates(self) -> bool:
        """Return whether this metro's deltas are written."""
        self._start_writes()
        if write := self._writes.get(self._router.config.metro):
            await asyncio.wait([write])
        await self._read_rates()
        return not write or write.result()

    async def _read_rates(self) -> None:
        with contextlib.suppress(StorageError):
            schedule = await (await self.open_store()).read_schedule()
            terms = schedule.find_terms(format_month(self._router.runtime.get_wall_time()))
            self.availability.is_probing = bool(terms and terms.available_hour)
            self._has_rates = True

    def _start_writes(self) -> None:
        runtime, totals = self._router.runtime, dict(self._router.metrics.stream_results.counts)
        increases = {name: n - self._recorded_streams.get(name, 0) for name, n in totals.items()}
        if any(increases.values()):
            self.recorder.record_streams({name: n for name, n in increases.items() if n})
        self._recorded_streams = totals
        for (metro, hour), delta in self.recorder.take_deltas().items():
            name = format_delta_name(hour, runtime.generate_secret(16))
            self._queues[metro].append(_EncodedDelta(metro, name, encode_object(delta)))
        for metro, queue in self._queues.items():
            excess_bytes = sum(len(delta.data) for delta in queue) - MAX_QUEUED_BYTES
            while excess_bytes > 0:
                excess_bytes -= len((dropped := queue.popleft()).data)
                _logger.error("ledger delta dropped", extra={"metro": metro, "delta": dropped.name})
            if queue and (metro not in self._writes or self._writes[metro].done()):
                self._writes[metro] = runtime.spawn_task(self._write_queue(queue))

    async def _write_queue(self, queue: deque[_EncodedDelta]) -> bool:
        """Write the deltas in `queue`, and return whether all were written.

        After a failure, the next flush repeats the delta under the same name.
        """
        while queue:
            try:
                store, delta = await self.open_store(), queue[0]
                is_own = delta.metro == self._router.config.metro
                await store.write_delta(delta.name, delta.data, "" if is_own else delta.metro)
            except StorageError:
                return False
            if queue and queue[0] is delta:
                queue.popleft()
        return True

    async def _forward_deltas(self) -> list[str]:
        """Send the outbox to the neighbours' routers. Return the metros for which some remains."""
        store = await self.open_store()

        async def forward_deltas(metro: str) -> None:
            await store.forward_deltas(metro, functools.partial(self._send_delta, metro))

        return await process_items(await store.list_outbox_metros(), forward_deltas)

    async def _send_delta(self, metro: str, name: str, data: bytes) -> None:
        router, delta = self._router, _EncodedDelta(metro, name, data)
        for address in (
            a for e in router.config.metros if e.name == metro for a in e.link_addresses
        ):
            with contextlib.suppress(PeerUnavailableError, TimeoutError):
                async with asyncio.timeout(_ROUTER_TIMEOUT_S):
                    await router.peers.call(address, _WRITE_DELTA, delta, metro=metro)
                return
        raise OutageError(f"no router of {metro} has accepted the delta {name}")

    async def _accept_delta(self, delta: _EncodedDelta, call: IncomingCall[None]) -> bool:
        """Write a neighbour's `delta` and return True, or raise `PeerUnavailableError`.

        Only neighbours use this metro's homes, so no other metro may change their pay.
        """
        config = self._router.config
        is_neighbour = any(m.is_neighbour and m.name == call.caller_metro for m in config.metros)
        if is_neighbour and delta.metro == config.metro:
            with contextlib.suppress(StorageError):
                await (await self.open_store()).write_delta(delta.name, delta.data)
                return True
        raise PeerUnavailableError

    async def _call_routers(
        self, method: Method[Any, _T], request: object, own_call: Awaitable[_T]
    ) -> dict[str, _T | None]:
        """Return the result of each of the metro's routers, or None after `_ROUTER_TIMEOUT_S`."""

        async def try_call(call: Awaitable[_T]) -> _T | None:
            with contextlib.suppress(PeerUnavailableError, TimeoutError):
                return await asyncio.wait_for(call, _ROUTER_TIMEOUT_S)
            return None

        router = self._router
        addresses = {m.router_id: m.link_address for m in router.membership.members.values()}
        calls = {router.config.router_id: own_call}
        for router_id in addresses.keys() - calls.keys():
            calls[router_id] = router.peers.call(addresses[router_id], method, request)
        return dict(zip(calls, await asyncio.gather(*map(try_call, calls.values())), strict=True))
