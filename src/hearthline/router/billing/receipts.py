"""Takes each `Receipt` of this router's clients to the request's owner, or else to its journal.

A receipt is sent after the write to the client, so one that dies with this process bills nothing.
"""

import asyncio
import functools
import logging
from collections.abc import Awaitable, Callable
from http import HTTPStatus
from typing import Any

from hearthline.journal.records import Receipt, RequestInfo
from hearthline.protocol.errors import RequestError
from hearthline.protocol.request_ids import parse_metro
from hearthline.router.requests.dependencies import Dependencies
from hearthline.router.requests.table import RequestTable
from hearthline.router.rpc.queries import Operation, Query

MAX_PENDING_RECEIPTS = 100_000
RECEIPT_TIMEOUT_S = 300.0
"""How long a receipt is repeated while its journal or its metro is unavailable."""

_MIN_RETRY_DELAY_S = 0.25
_MAX_RETRY_DELAY_S = 5.0
_logger = logging.getLogger(__name__)


class ReceiptSender:
    def __init__(
        self,
        metro: str,
        dependencies: Dependencies,
        requests: RequestTable,
        resolve_query: Callable[[Query], Awaitable[None]],
    ) -> None:
        self.pending: dict[asyncio.Future[Any], str] = {}
        """The request ID of each receipt that is being sent."""
        self._adopted_receipts: set[tuple[str, Receipt | None]] = set()
        """The pending ones of other metros' clients, with their request IDs."""
        self._metro = metro
        self._runtime = dependencies.runtime
        self._journal = dependencies.journal
        self._readiness = dependencies.readiness
        self._requests = requests
        self._resolve_query = resolve_query

    def send_receipt(self, info: RequestInfo, receipt: Receipt) -> None:
        if self._readiness.is_stopping and not receipt.is_complete:
            return  # The router itself may have closed the connection.
        request = self._requests.by_id.get(info.request_id)
        if request and request.record_receipt(receipt):
            return
        query = Query(Operation.RECORD_RECEIPT, info.tenant, info.request_id, receipt=receipt)
        if receipt.is_complete and parse_metro(info.request_id) == self._metro:
            wall_time = self._runtime.get_wall_time()
            write = self._journal.try_delivery(info.request_id, info.tenant, receipt, wall_time)
            self.pending[write] = info.request_id
            write.add_done_callback(functools.partial(self._handle_first_try, query))
        else:
            self._start_query(query)

    def adopt_receipt(self, query: Query) -> None:
        """Repeat another metro's `query.receipt`, whose sender may exit before its next try."""
        key = query.request_id, query.receipt
        if key not in self._adopted_receipts and (task := self._start_query(query)):
            self._adopted_receipts.add(key)
            task.add_done_callback(lambda _: self._adopted_receipts.remove(key))

    async def wait_for_receipts(self, timeout_s: float) -> None:
        if self.pending:
            await asyncio.wait(list(self.pending), timeout=timeout_s)

    def _handle_first_try(self, query: Query, write: asyncio.Future[bool]) -> None:
        del self.pending[write]
        if write.cancelled() or write.exception() or not write.result():
            self._start_query(query)

    def _start_query(self, query: Query) -> asyncio.Task[None] | None:
        if len(self.pending) >= MAX_PENDING_RECEIPTS:
            _logger.warning("a delivery is not billed", extra={"request_id": query.request_id})
            return None
        self.pending[task := self._runtime.spawn_task(self._repeat_query(query))] = query.request_id
        task.add_done_callback(self.pending.pop)
        return task

    async def _repeat_query(self, query: Query) -> None:
        runtime, delay_s = self._runtime, _MIN_RETRY_DELAY_S
        timeout_at = runtime.get_time() + RECEIPT_TIMEOUT_S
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
