"""Decides which batches of the metro this router feeds.

A router claims a queued batch that no fit router reports, if it ranks first for the batch. Routers
that disagree only repeat work, because `BatchRun` fences the earlier claim.
"""

import asyncio
import contextlib
import logging

import msgspec
from prometheus_client import Gauge

from hearthline.router.batches.input_blocks import BlockCache
from hearthline.router.batches.pacing import CpuPacer
from hearthline.router.batches.run import BatchRun, RunContext
from hearthline.router.batches.runner import LineCodec, LineRunner
from hearthline.router.batches.store import BatchStore, QueuedBatch
from hearthline.router.batches.window import LineMemory
from hearthline.router.core import Router
from hearthline.router.rendezvous import rank_by_hash
from hearthline.router.rpc.methods import Method, PeerUnavailableError
from hearthline.router.tenant_slots import TenantSlots
from hearthline.storage_errors import StorageError

_POLL_INTERVAL_S = 5.0
_MIN_POLL_INTERVAL_S = 0.1
_DRAIN_CHECK_INTERVAL_S = 0.25
_MAX_VALIDATION_COUNT = 4
"""Each holds up to about 15 MiB."""
_MAX_REJECTION_COUNT = 8
"""The batches that write the results of their unrun lines. Each holds up to about 10 MiB."""

_logger = logging.getLogger(__name__)


class _Report(msgspec.Struct, frozen=True):
    is_fit: bool = True
    batch_keys: frozenset[str] = frozenset()


_GET_REPORT = Method[None, _Report]("get_feeder_report", None, _Report)
_WAKE = Method[str, None]("wake_feeder", str, None)


class Feeder:
    """Polls the metro's queue, and starts a `BatchRun` for each batch that this router feeds."""

    def __init__(
        self,
        router: Router,
        store: BatchStore,
        codec: LineCodec,
        pacer: CpuPacer,
        bulk_pacer: CpuPacer,
    ) -> None:
        self._router = router
        self._runtime = router.runtime
        self._store = store
        self._context = RunContext(
            router.config.metro,
            router.runtime,
            router.store,
            store,
            LineRunner(router, codec, pacer),
            LineMemory(router.memory),
            pacer,
            bulk_pacer,
            TenantSlots(1, _MAX_VALIDATION_COUNT),
            TenantSlots(_MAX_REJECTION_COUNT // 2, _MAX_REJECTION_COUNT),
            BlockCache(),
        )
        self._runs: dict[str, BatchRun] = {}
        self._wakeup = asyncio.Event()
        self._polled_at = router.runtime.get_time()
        router.peers.register_handler(_GET_REPORT, self._build_report)
        router.peers.register_handler(_WAKE, self._wake_batch)
        router.storage.member_listeners.append(self._wakeup.set)
        registry, runs = router.metrics.registry, self._runs.values()
        text = "Batches that this router feeds."
        Gauge("hearthline_batches", text, registry=registry).set_function(runs.__len__)
        router.metrics.batch_lines.set_function(lambda: sum(run.unanswered_count for run in runs))

    def announce_change(self, batch_key: str) -> None:
        """Have the metro's routers look at a batch now. Otherwise their next poll does."""

        async def wake_router(address: str) -> None:
            with contextlib.suppress(PeerUnavailableError):
                await self._router.peers.call(address, _WAKE, batch_key)

        self._runtime.spawn_task(self._wake_batch(batch_key))
        for address in self._list_other_addresses():
            self._runtime.spawn_task(wake_router(address))

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._watch_drain())
            await self._router.jobs.run_job(
                "batch_claims",
                self._poll_queue,
                _POLL_INTERVAL_S,
                is_assigned=lambda: True,
                wakeup=self._wakeup,
            )

    async def _poll_queue(self) -> None:
        delay_s = self._polled_at + _MIN_POLL_INTERVAL_S - self._runtime.get_time()
        await asyncio.sleep(max(0.0, delay_s))
        self._polled_at = self._runtime.get_time()
        await self._claim_batches()

    @property
    def _is_fit(self) -> bool:
        has_store = self._router.membership.member.has_objects is not False
        return has_store and not self._router.readiness.is_withdrawn

    async def _watch_drain(self) -> None:
        """Stop every batch when the router begins to drain.

        A drain would otherwise wait for whole batches, since the feeder is a client.
        """
        while not self._router.readiness.is_withdrawn:
            await asyncio.sleep(_DRAIN_CHECK_INTERVAL_S)
        for run in self._runs.values():
            run.stop()

    async def _claim_batches(self) -> None:
        if not self._router.membership.is_session_certain:
            return
        queue = await self._store.list_queue()
        if not (candidates := [each for each in queue if each.key not in self._runs]):
            return
        addresses = self._list_other_addresses()
        reports = await asyncio.gather(*map(self._fetch_report, addresses))
        fit_reports = {a: each for a, each in zip(addresses, reports, strict=True) if each.is_fit}
        taken_keys = {key for report in fit_reports.values() for key in report.batch_keys}
        own_address = self._router.storage.link_address
        for queued in candidates if self._is_fit else ():
            feeder_address = rank_by_hash(queued.key, [own_address, *fit_reports])[0]
            if queued.key not in taken_keys and own_address == feeder_address:
                self._runs[queued.key] = BatchRun(self._context, queued)
                self._runtime.spawn_task(self._run_batch(queued))

    async def _run_batch(self, queued: QueuedBatch) -> None:
        """Feed one batch. After an error, a later poll claims it again."""
        _logger.info("batch claimed", extra={"batch": queued.key, "tenant": queued.tenant})
        try:
            await self._runs[queued.key].run()
        except StorageError as error:
            _logger.warning("a batch is not fed", extra={"batch": queued.key, "error": str(error)})
        finally:
            del self._runs[queued.key]
        if self._router.readiness.is_withdrawn:
            self.announce_change(queued.key)

    def _list_other_addresses(self) -> list[str]:
        addresses = {member.link_address for member in self._router.membership.members.values()}
        return sorted(addresses - {self._router.storage.link_address})

    async def _fetch_report(self, address: str) -> _Report:
        """Ask a router for its report. A silent router keeps its rank until its session ends."""
        try:
            return await self._router.peers.call(address, _GET_REPORT, None)
        except PeerUnavailableError:
            return _Report()

    async def _build_report(self, _: None) -> _Report:
        return _Report(self._is_fit, frozenset(self._runs))

    async def _wake_batch(self, batch_key: str) -> None:
        if run := self._runs.get(batch_key):
            run.wake()
        else:
            self._wakeup.set()
