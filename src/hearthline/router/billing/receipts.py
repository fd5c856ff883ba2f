"""Takes each `Receipt` of this router's clients to the journal of its request's metro.

A receipt is sent after the write to the client, so one that dies with this process bills nothing.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from http import HTTPStatus

from hearthline.billing.usage import Delivery, OutcomeSummary
from hearthline.journal.outcomes import MAX_OPEN_BILL_S
from hearthline.journal.records import Outcome, Receipt, RequestInfo
from hearthline.protocol.errors import RequestError
from hearthline.protocol.request_ids import parse_metro
from hearthline.registry.key_proofs import KeyProof
from hearthline.router import failures
from hearthline.router.billing.writer import MAX_PENDING_RECEIPTS, DeliveryWriter
from hearthline.router.requests.dependencies import Dependencies
from hearthline.router.rpc.queries import Operation, Query, build_continuation

_COMMIT_TIMEOUT_S = 1.5
_MIN_RETRY_DELAY_S = 0.25
_MAX_RETRY_DELAY_S = 5.0
_logger = logging.getLogger(__name__)


class ReceiptSender:
    def __init__(
        self,
        metro: str,
        dependencies: Dependencies,
        resolve_query: Callable[[Query], Awaitable[None]],
    ) -> None:
        self._metro = metro
        self._runtime = dependencies.runtime
        self._readiness = dependencies.readiness
        self._resolve_query = resolve_query
        self._writer = DeliveryWriter(dependencies.journal, dependencies.membership, self._runtime)
        self._queries: dict[asyncio.Task[None], str] = {}
        """The request ID of each receipt that is being sent to another metro."""
        self._recounter = dependencies.recounter
        dependencies.late_count_listeners.append(self._send_late_count)

    @property
    def has_pending_receipts(self) -> bool:
        return bool(self._queries or self._writer.task or self._recounter.pending_bytes)

    def list_pending_ids(self) -> list[str]:
        return [*self._queries.values(), *self._writer.list_pending_ids()]

    def send_receipt(self, info: RequestInfo, receipt: Receipt, key: KeyProof) -> None:
        if self._readiness.is_stopping and not receipt.is_complete:
            return  # The router itself may have closed the connection.
        request_id = info.request_id
        if parse_metro(request_id) == self._metro:
            self._writer.add_receipt(request_id, receipt)
        elif len(self._queries) >= MAX_PENDING_RECEIPTS:
            _logger.warning("a delivery is not billed", extra={"request_id": request_id})
        else:
            query = build_continuation(Operation.RECORD_RECEIPT, info, key, receipt)
            self._queries[task := self._runtime.spawn_task(self._repeat_query(query))] = request_id
            task.add_done_callback(self._queries.pop)

    async def commit_receipt(self, request_id: str, receipt: Receipt) -> None:
        """Write another metro's receipt. After a 503 both repeat it, because either may exit."""
        try:
            async with asyncio.timeout(_COMMIT_TIMEOUT_S):
                await self._writer.add_receipt(request_id, receipt).wait()
        except TimeoutError:
            raise RequestError(failures.JOURNAL_UNAVAILABLE) from None

    def record_erasure(self, outcome: Outcome) -> None:
        """Release what a deleted answer of this metro holds of its spend limits."""
        if outcome.has_spend_limit:
            self._writer.add_delivery(outcome.info.request_id, Delivery(is_erased=True))

    async def wait_for_receipts(self, timeout_s: float) -> None:
        if tasks := [task for task in (*self._queries, self._writer.task) if task]:
            await asyncio.wait(tasks, timeout=timeout_s)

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
