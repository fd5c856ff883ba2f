"""Assigns each transaction to a commit queue, so that large values delay only their own tenant.

| Queue    | Transactions                                                                    |
|----------|---------------------------------------------------------------------------------|
| urgent   | Heartbeats, unless a small batch of the shared queue is about to commit quickly |
| bulk     | Maintenance and exports. Those that only read have a second queue               |
| a tenant | Its bulk reads, and its writes beyond `MAX_SHARED_BYTES` in the shared queue    |
| shared   | All others                                                                      |
"""

import asyncio
import functools
from collections.abc import Callable, Sequence

from hearthline.store.answer_timeout import AnswerTimeout
from hearthline.store.commit_queue import (
    TRANSACTION_TIMEOUT_S,
    BatchResult,
    CommitBatch,
    CommitQueue,
)
from hearthline.store.interface import (
    QueueTimeoutError,
    Result,
    StoreUnavailableError,
    Transaction,
)

MAX_SHARED_BYTES = 128 << 10
"""Limit on one tenant's waiting writes in the shared queue."""
MAX_CONCURRENT_TENANT_BATCHES = 8

_MAX_TENANT_BULK_TRANSACTIONS = 16
"""Bounds a response, because each read may return an outcome of 4 MiB."""


class CommitScheduler:
    """Owns a store's commit queues, and submits each transaction to the one for its kind."""

    def __init__(
        self,
        commit_batch: CommitBatch,
        get_stall_timeout_s: Callable[[], float],
        get_pipeline_depth: Callable[[], int] = lambda: 1,
    ) -> None:
        """`get_pipeline_depth` is for the shared queue and the bulk reads."""
        self._commit_batch = commit_batch
        self._timeout = AnswerTimeout()
        self.get_timeout_s = get_timeout_s = self._timeout.get_timeout_s
        """How long `commit_batch` should wait for its answer."""
        create_queue = functools.partial(CommitQueue, get_timeout_s=get_timeout_s)
        self._shared_queue = create_queue(
            commit_batch, get_stall_timeout_s, get_pipeline_depth=get_pipeline_depth
        )
        self.call_before_batch = self._shared_queue.call_before_batch
        self._bulk_queue = create_queue(commit_batch, get_timeout_s)
        self._bulk_read_queue = create_queue(
            commit_batch, get_timeout_s, get_pipeline_depth=get_pipeline_depth
        )
        self._urgent_queue = create_queue(self._commit_heartbeat, get_timeout_s)
        self._tenant_queues: dict[str, CommitQueue] = {}
        """A queue exists only while it has transactions."""
        self._tenant_batch_slots = asyncio.Semaphore(MAX_CONCURRENT_TENANT_BATCHES)
        self._is_closed = False

    def submit(self, transaction: Transaction) -> asyncio.Future[Result]:
        """Queue `transaction`. It fails with `ValueError` if it breaks a limit of the interface."""
        try:
            if transaction.is_urgent and (attached := self._attach_heartbeat(transaction)):
                return asyncio.ensure_future(self._wait_for_heartbeat(transaction, attached))
            return self._select_queue(transaction).submit(transaction)
        except (StoreUnavailableError, ValueError) as error:
            return create_failed_future(error.with_traceback(None))

    async def close(self) -> None:
        self._is_closed = True
        self._timeout.reset()
        for queue in self._list_queues():
            await queue.close()

    def _list_queues(self) -> list[CommitQueue]:
        fixed_queues = (
            self._shared_queue,
            self._bulk_queue,
            self._bulk_read_queue,
            self._urgent_queue,
        )
        return [*fixed_queues, *self._tenant_queues.values()]

    def _select_queue(self, transaction: Transaction) -> CommitQueue:
        if self._is_closed:
            raise StoreUnavailableError("the store is closed")
        if transaction.is_urgent:
            return self._urgent_queue
        if not (tenant := transaction.tenant):
            if not transaction.is_bulk:
                return self._shared_queue
            return self._bulk_read_queue if transaction.is_bulk_read else self._bulk_queue
        size_bytes = self._shared_queue.queued_bytes_by_tenant.get(tenant, 0)
        for _, value in transaction.puts:
            size_bytes += len(value)
        if size_bytes <= MAX_SHARED_BYTES and not transaction.is_bulk:
            return self._shared_queue
        if tenant not in self._tenant_queues:
            self._tenant_queues[tenant] = CommitQueue(
                self._commit_tenant_batch,
                self.get_timeout_s,
                _MAX_TENANT_BULK_TRANSACTIONS,
                functools.partial(self._tenant_queues.pop, tenant),
                get_timeout_s=self.get_timeout_s,
            )
        return self._tenant_queues[tenant]

    def _attach_heartbeat(self, transaction: Transaction) -> asyncio.Future[Result] | None:
        """Attach a heartbeat to the shared queue's next batch, if the journal is fast.

        Only the urgent queue has the longer timeout that a slow journal needs.
        """
        if transaction.max_delay_s and self.get_timeout_s(is_urgent=True) == TRANSACTION_TIMEOUT_S:
            return self._shared_queue.attach_transaction(transaction)
        return None

    async def _wait_for_heartbeat(
        self, transaction: Transaction, attached: asyncio.Future[Result]
    ) -> Result:
        try:
            with self._timeout.measure_heartbeat(asyncio.get_running_loop().time):
                return await attached
        except QueueTimeoutError:
            return await self._urgent_queue.submit(transaction)

    async def _commit_heartbeat(self, batch: list[Transaction]) -> Sequence[BatchResult]:
        with self._timeout.measure_heartbeat(asyncio.get_running_loop().time):
            return await self._commit_batch(batch)

    async def _commit_tenant_batch(self, batch: list[Transaction]) -> Sequence[BatchResult]:
        """Commit a tenant's batch in one of the slots for those.

        The semaphore is first in, first out, so the tenants' queues are served round-robin.
        """
        try:
            async with asyncio.timeout(timeout_s := self.get_timeout_s()):
                await self._tenant_batch_slots.acquire()
        except TimeoutError:
            raise QueueTimeoutError(f"no batch slot in {timeout_s:.3g} s") from None
        try:
            return await self._commit_batch(batch)
        finally:
            self._tenant_batch_slots.release()


def create_failed_future(error: Exception) -> asyncio.Future[Result]:
    future: asyncio.Future[Result] = asyncio.get_running_loop().create_future()
    future.set_exception(error)
    return future
