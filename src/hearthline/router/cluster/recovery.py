"""The sweep that gives every unfinished request a live owner."""

import asyncio
import contextlib
import logging
import zlib

from hearthline.journal.requests import OwnershipLostError, VersionedRecord
from hearthline.journal.store import StoreUnavailableError
from hearthline.router.requests.context import RouterContext
from hearthline.router.requests.lifecycle import OwnedRequest
from hearthline.router.requests.ownership import OwnedRequests

ADOPTION_LOG_MESSAGE = "request adopted"

_SWEEP_INTERVAL_S_PER_ROUTER = 5.0
_RESWEEP_DELAY_S = 0.5
_NO_FLEET_PASS_COUNT = 12
"""Passes that a router without usable homes leaves to others before it claims orphans itself."""
_CLAIM_CONCURRENCY = 64

_logger = logging.getLogger(__name__)


class Recovery:
    def __init__(self, context: RouterContext, requests: OwnedRequests) -> None:
        self._context = context
        self._requests = requests
        self._is_due = asyncio.Event()
        self._claim_slots = asyncio.Semaphore(_CLAIM_CONCURRENCY)

    def request_sweep(self) -> None:
        membership = self._context.membership
        if membership.session_id in membership.list_watchers():
            self._is_due.set()

    async def run(self) -> None:
        runtime, membership = self._context.runtime, self._context.membership
        pass_index = 0
        while True:
            interval_s = _SWEEP_INTERVAL_S_PER_ROUTER * max(1, len(membership.members))
            with contextlib.suppress(TimeoutError):
                delay_s = runtime.add_jitter(_RESWEEP_DELAY_S if pass_index else interval_s)
                await asyncio.wait_for(self._is_due.wait(), delay_s)
            self._is_due.clear()
            try:
                has_orphans = await self._sweep_records(pass_index)
            except StoreUnavailableError:
                has_orphans = True
            pass_index = pass_index + 1 if has_orphans else 0

    async def _sweep_records(self, pass_index: int) -> bool:
        """Claim this router's part of the orphans, and return whether there were any."""
        context, has_orphans = self._context, False
        now = context.runtime.get_wall_time()
        async for page in context.journal.scan_records(context.metro, now):
            orphans = [current for current in page if self._is_orphan(current)]
            has_orphans |= bool(orphans)
            await asyncio.gather(
                *(self._adopt_request(o) for o in orphans if self._should_claim(o, pass_index))
            )
        return has_orphans

    def _is_orphan(self, current: VersionedRecord) -> bool:
        """This is a guess from stale knowledge. The claim's conditions make it safe."""
        membership, owner = self._context.membership, current.record.owner
        if owner == membership.session_id:
            return not self._requests.get_request(current.request_id)
        return owner not in membership.members

    def _should_claim(self, orphan: VersionedRecord, pass_index: int) -> bool:
        context = self._context
        if not context.fleet.nodes or context.fleet.is_mostly_silent:
            return pass_index >= _NO_FLEET_PASS_COUNT
        if context.readiness.is_starting and orphan.record.node_id not in context.fleet.nodes:
            return False  # Its home may still be waiting for a handshake.
        # The first pass divides the orphans among the watchers. Later ones take what is left.
        watchers = context.membership.list_watchers()
        if pass_index or not watchers:
            return True
        index = zlib.crc32(orphan.request_id.encode()) % len(watchers)
        return watchers[index] == context.membership.session_id

    async def _adopt_request(self, orphan: VersionedRecord) -> None:
        context = self._context
        async with self._claim_slots:
            session_id = context.membership.session_id
            if (
                not session_id
                or context.readiness.is_draining
                or not context.membership.is_journal_available
            ):
                return
            try:
                current, work = await context.journal.claim(orphan, session_id)
            except (OwnershipLostError, StoreUnavailableError):
                return  # If the claim committed after all, the next pass finds its record.
        is_running = self._requests.get_request(orphan.request_id)
        if context.membership.session_id == session_id and not is_running:
            request = OwnedRequest(context, work, current)
            self._requests.start_request(request, request.run_adopted())
            context.metrics.adoptions.inc()
            fields = {"request_id": orphan.request_id, "previous_owner": orphan.record.owner}
            _logger.info(ADOPTION_LOG_MESSAGE, extra=fields)
