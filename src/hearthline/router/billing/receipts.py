"""Takes each `Receipt` of this router's clients to the journal of its request's metro.

A receipt is sent after the write to the client, so one that dies with this process bills nothing.
A router gives those that its journal does not take to another router of its metro.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable
from http import HTTPStatus

import msgspec

from hearthline.billing.usage import Delivery, OutcomeSummary
from hearthline.journal.outcomes import MAX_OPEN_BILL_S
from hearthline.journal.records import Outcome, Receipt, RequestInfo
from hearthline.protocol.errors import RequestError
from hearthline.protocol.request_ids import parse_metro
from hearthline.registry.key_proofs import KeyProof
from hearthline.router import failures
from hearthline.router.billing.writer import MAX_PENDING_RECEIPTS, DeliveryWriter
from hearthline.router.requests.dependencies import Dependencies
from hearthline.router.rpc.methods import Method, PeerUnavailableError
from hearthline.router.rpc.peers import Peers
from hearthline.router.rpc.queries import Operation, Query, build_continuation
from hearthline.store.scans import PAGE_SIZE

_COMMIT_TIMEOUT_S = 1.5
_MIN_RETRY_DELAY_S = 0.25
_MAX_RETRY_DELAY_S = 5.0
_logger = logging.getLogger(__name__)


class _Page(msgspec.Struct, frozen=True):
    """Pending receipts: this metro's as in `DeliveryWriter`, and the queries to other metros."""

    deliveries: dict[str, Delivery] = {}
    unstored_ids: list[str] = []
    queries: list[Query] = []


_TAKE_RECEIPTS = Method[_Page, None]("take_receipts", _Page, None)


class ReceiptSender:
    def __init__(
        self,
        metro: str,
        dependencies: Dependencies,
        peers: Peers,
        resolve_query: Callable[[Query], Awaitable[None]],
    ) -> None:
        self._metro = metro
        self._runtime = dependencies.runtime
        self._readiness = dependencies.readiness
        self._resolve_query = resolve_query
        self._writer = DeliveryWriter(
            dependencies.journal, dependencies.membership, self._runtime, self._start_sharing
        )
        self._sharing_task: asyncio.Task[bool] | None = None
        self._membership = dependencies.membership
        self._peers = peers
        self._queries: dict[asyncio.Task[None], Query] = {}
        """The receipts that are being sent to other metros."""
        self._handed_pages: list[_Page] = []
        """What another router has last taken."""
        self._recounter = dependencies.recounter
        dependencies.late_count_listeners.append(self._send_late_count)
        peers.register_handler(_TAKE_RECEIPTS, self._take_receipts)

    @property
    def has_unshared_receipts(self) -> bool:
        """Whether an exit now would lose a receipt."""
        pages = self._list_pages()
        return bool(self._recounter.pending_bytes or (pages and pages != self._handed_pages))

    def list_pending_ids(self) -> list[str]:
        request_ids = (query.request_id for query in self._queries.values())
        return [*request_ids, *self._writer.list_pending_ids()]

    async def share_receipts(self) -> None:
        """Give another router the receipts that do not commit soon. Both then repeat them."""
        await self.wait_for_receipts(_COMMIT_TIMEOUT_S)
        if (pages := self._list_pages()) != self._handed_pages and await self._send_pages(pages):
            self._handed_pages = pages

    def send_receipt(self, info: RequestInfo, receipt: Receipt, key: KeyProof) -> None:
        if self._readiness.is_stopping and not receipt.is_complete:
            return  # The router itself may have closed the connection.
        request_id = info.request_id
        if parse_metro(request_id) == self._metro:
            self._writer.add_receipt(request_id, receipt)
        elif len(self._queries) >= MAX_PENDING_RECEIPTS:
            _logger.warning("a delivery is not billed", extra={"request_id": request_id})
        else:
            self._start_query(build_continuation(Operation.RECORD_RECEIPT, info, key, receipt))

    async def commit_receipt(self, request_id: str, receipt: Receipt) -> None:
        """Write another metro's receipt. After a 503 both repeat it, because either may exit."""
        try:
            async with asyncio.timeout(_COMMIT_TIMEOUT_S):
                await self._writer.add_receipt(request_id, receipt, is_shared=True).wait()
        except TimeoutError:
            raise RequestError(failures.JOURNAL_UNAVAILABLE) from None

    def record_erasure(self, outcome: Outcome) -> None:
        """Release what a deleted answer of this metro holds of its spend limits."""
        if outcome.has_spend_limit:
            self._writer.add_delivery(outcome.info.request_id, Delivery(is_erased=True))

    async def wait_for_receipts(self, timeout_s: float) -> None:
        if tasks := [task for task in (*self._queries, self._writer.task) if task]:
            await asyncio.wait(tasks, timeout=timeout_s)

    def _list_pages(self) -> list[_Page]:
        pages = [_Page(*batch) for batch in self._writer.list_pending_batches()]
        queries = list(self._queries.values())
        starts = range(0, len(queries), PAGE_SIZE)
        return pages + [_Page(queries=queries[start : start + PAGE_SIZE]) for start in starts]

    def _start_sharing(self) -> None:
        """Copy new receipts to another router, so that they outlast a crash in a journal outage."""
        is_busy = self._sharing_task and not self._sharing_task.done()
        if not is_busy and (batch := self._writer.take_unshared_batch()):
            self._sharing_task = self._runtime.spawn_task(self._send_pages([_Page(*batch)]))

    async def _send_pages(self, pages: list[_Page]) -> bool:
        """Return whether another router of the metro has taken `pages`."""
        addresses = {each.link_address for each in self._membership.members.values()}
        for address in sorted(addresses - {self._membership.member.link_address}):
            with contextlib.suppress(PeerUnavailableError):
                for page in pages:
                    await self._peers.call(address, _TAKE_RECEIPTS, page)
                return True
        return False

    async def _take_receipts(self, page: _Page) -> None:
        """Decline if this router is leaving too, or needs its space for its own receipts."""
        is_half_full = self._writer.is_half_full or 2 * len(self._queries) >= MAX_PENDING_RECEIPTS
        if self._readiness.is_withdrawn or is_half_full:
            raise PeerUnavailableError
        unstored_ids = set(page.unstored_ids)
        for request_id, delivery in page.deliveries.items():
            has_text = request_id in unstored_ids
            self._writer.add_delivery(
                request_id, delivery, has_unstored_text=has_text, is_shared=True
            )
        for query in page.queries:
            self._start_query(query)

    def _start_query(self, query: Query) -> None:
        self._queries[task := self._runtime.spawn_task(self._repeat_query(query))] = query
        task.add_done_callback(self._queries.pop)

    def _send_late_count(self, count: asyncio.Task[OutcomeSummary]) -> None:
        if not (count.cancelled() or count.exception()):
            summary, now = count.result(), self._runtime.get_wall_time()
            delivery = Delivery(delivered_at=now, summary=summary)
            self._writer.add_delivery(summary.total.request_id, delivery)

    async def _repeat_query(self, query: Query) -> None:
        runtime, delay_s = self._runtime, _MIN_RETRY_DELAY_S
        timeout_at = runtime.get_time() + MAX_OPEN_BILL_S
        while runtime.get_time() < timeout_at:
            try:
                await self._resolve_query(query)
                return
            except RequestError as error:
                if error.failure.status != HTTPStatus.SERVICE_UNAVAILABLE:
                    return
            await asyncio.sleep(runtime.add_jitter(delay_s))
            delay_s = min(2 * delay_s, _MAX_RETRY_DELAY_S)
        _logger.warning("a delivery is not billed", extra={"request_id": query.request_id})
