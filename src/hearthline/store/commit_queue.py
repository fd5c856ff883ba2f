"""Group commit: transactions that arrive during one commit share the next."""

import asyncio
import math
from collections import deque
from collections.abc import Awaitable, Callable, Sequence

import msgspec

from hearthline.store.interface import (
    MAX_TRANSACTION_BYTES,
    MAX_TRANSACTION_OPERATIONS,
    KeyRange,
    QueueTimeoutError,
    Result,
    StoreUnavailableError,
    Transaction,
)

TRANSACTION_TIMEOUT_S = 1.0
MAX_QUEUED_TRANSACTIONS = 8192
MAX_BATCH_TRANSACTIONS = 128
MAX_BATCH_BYTES = 1 << 20
"""A larger transaction is a batch by itself."""
MIN_PIPELINE_INTERVAL_S = 0.015
"""The least time between the starts of overlapping batches. A healthy journal commits sooner."""
_MAX_PIPELINE_INTERVAL_S = 0.1
_MAX_ATTACHMENT_DELAY_S = 0.1
"""The longest wait for the expected result of the batch to which a transaction is attached."""
_MAX_ATTACHMENT_BATCH_BYTES = 128 << 10

BatchResult = Result | Exception | asyncio.Future[Result | Exception]
"""A future is for a result that is not final yet. The next batch does not wait for it."""
CommitBatch = Callable[[list[Transaction]], Awaitable[Sequence[BatchResult]]]


class _Submission(msgspec.Struct):
    transaction: Transaction
    written_keys: set[bytes]
    size_bytes: int
    submitted_at: float
    future: asyncio.Future[Result]

    def conflicts_with(self, earlier_keys: set[bytes]) -> bool:
        return not (
            earlier_keys.isdisjoint(self.written_keys)
            and earlier_keys.isdisjoint(dict(self.transaction.conditions))
        )


class CommitQueue:
    """Commits up to `get_pipeline_depth()` batches at a time, and more only if they stall.

    Batches that overlap are spread evenly over a commit's duration, and may commit in any order.
    A transaction's `max_delay_s` counts from the start of the previous batch, so an idle queue
    never delays it.

    No transaction has a condition on, or writes, a key that an earlier one of its batch writes.
    A store may therefore evaluate all conditions of a batch before it applies any write.
    """

    def __init__(
        self,
        commit_batch: CommitBatch,
        get_stall_timeout_s: Callable[[], float],
        max_bulk_transactions: int = MAX_BATCH_TRANSACTIONS,
        handle_idle: Callable[[], object] | None = None,
        *,
        get_timeout_s: Callable[[], float] = lambda: TRANSACTION_TIMEOUT_S,
        get_pipeline_depth: Callable[[], int] = lambda: 1,
    ) -> None:
        """`handle_idle` is called whenever the last unanswered transaction gets its result."""
        self.queued_bytes_by_tenant: dict[str, int] = {}
        """Bytes submitted since the queue was last empty."""
        self._max_bulk_transactions = max_bulk_transactions
        self._get_pipeline_depth = get_pipeline_depth
        self._handle_idle = handle_idle
        self._get_timeout_s = get_timeout_s
        self._commit_batch = commit_batch
        self._get_stall_timeout_s = get_stall_timeout_s
        self._loop = asyncio.get_running_loop()
        self._queue: deque[_Submission] = deque()
        self._callbacks: list[Callable[[], None]] = []
        """Those of `call_before_batch`."""
        self._attachment: _Submission | None = None
        self._tasks: set[asyncio.Task[None]] = set()
        self._current_task: asyncio.Task[None] | None = None
        """The task of the latest batch, until that has its result."""
        self._commit_duration_s = 0.0
        self._started_at = -math.inf
        self._delay_s = math.inf
        """The least `max_delay_s` in the queue."""
        self._start_timer: asyncio.TimerHandle | None = None
        self._due_at = math.inf
        """When `_start_timer` fires."""
        self._is_closed = False

    def submit(self, transaction: Transaction) -> asyncio.Future[Result]:
        """Queue `transaction`. Raises `ValueError` if it breaks a limit of the interface."""
        written_keys, size_bytes = validate_transaction(transaction)
        if self._is_closed:
            raise StoreUnavailableError("the store is closed")
        if len(self._queue) >= MAX_QUEUED_TRANSACTIONS:
            raise StoreUnavailableError(f"{len(self._queue)} transactions are already queued")
        future: asyncio.Future[Result] = self._loop.create_future()
        now = self._loop.time()
        self._queue.append(_Submission(transaction, written_keys, size_bytes, now, future))
        queued_bytes = self.queued_bytes_by_tenant
        queued_bytes[transaction.tenant] = queued_bytes.get(transaction.tenant, 0) + size_bytes
        self._limit_delay(transaction.max_delay_s)
        return future

    def call_before_batch(self, callback: Callable[[], None], max_delay_s: float) -> None:
        """Let `callback` submit a transaction to the next batch, just before that starts.

        While batches stall it is called at once, so that its transaction expires in time.
        """
        if (
            self._is_closed
            or self._loop.time() >= self._started_at + max_delay_s
            or len(self._callbacks) >= MAX_BATCH_TRANSACTIONS
            or len(self._tasks) >= self._get_pipeline_depth()
        ):
            callback()
        else:
            self._callbacks.append(callback)
            self._limit_delay(max_delay_s)

    def attach_transaction(self, transaction: Transaction) -> asyncio.Future[Result] | None:
        """Make `transaction` the last of the next batch, or return None if that may be slow.

        It fails with `QueueTimeoutError` if that batch turns out to be large, or to conflict.
        """
        now = self._loop.time()
        delay_s = self._due_at - now + self._commit_duration_s
        if self._tasks or self._attachment or delay_s > _MAX_ATTACHMENT_DELAY_S:
            return None
        future: asyncio.Future[Result] = self._loop.create_future()
        self._attachment = _Submission(transaction, *validate_transaction(transaction), now, future)
        return future

    async def wait_for_started_batches(self) -> None:
        """Wait until every batch that has started by now has its result."""
        if self._tasks:
            await asyncio.wait(self._tasks)

    async def close(self) -> None:
        """Fail the queued transactions and wait for the started ones."""
        self._is_closed = True
        self._run_callbacks()
        self._cancel_start_timer()
        self._queue.extend(filter(None, [self._attachment]))
        while self._queue:
            _resolve(self._queue.popleft(), StoreUnavailableError("the store is closed"))
        await self.wait_for_started_batches()

    def _limit_delay(self, max_delay_s: float) -> None:
        if max_delay_s < self._delay_s:
            self._delay_s = max_delay_s
            self._schedule_batch()

    def _run_callbacks(self) -> None:
        callbacks, self._callbacks = self._callbacks, []
        for callback in callbacks:
            callback()

    def _schedule_batch(self) -> None:
        has_work = self._queue or self._callbacks
        due_at = self._started_at + self._compute_interval_s() if has_work else math.inf
        if due_at != self._due_at:
            self._cancel_start_timer()
            if (remaining_s := due_at - self._loop.time()) <= 0:
                self._start_batch()
            elif has_work:
                self._start_timer = self._loop.call_later(remaining_s, self._start_batch)
                self._due_at = due_at

    def _compute_interval_s(self) -> float:
        """Return the time from the start of the latest batch to that of the next."""
        if not self._current_task:
            return self._delay_s
        if len(self._tasks) >= (depth := self._get_pipeline_depth()):
            return max(self._delay_s, self._get_stall_timeout_s())
        spacing_s = min(self._commit_duration_s / depth, _MAX_PIPELINE_INTERVAL_S)
        return max(self._delay_s, spacing_s, MIN_PIPELINE_INTERVAL_S)

    def _cancel_start_timer(self) -> None:
        if self._start_timer:
            self._start_timer.cancel()
            self._start_timer, self._due_at = None, math.inf

    def _start_batch(self) -> None:
        self._cancel_start_timer()
        self._started_at = self._loop.time()
        self._delay_s = 0.0  # The task also takes what is submitted before its first step.
        self._current_task = self._loop.create_task(self._run_batch())
        self._tasks.add(self._current_task)

    async def _run_batch(self) -> None:
        task, started_at = asyncio.current_task(), self._started_at
        self._run_callbacks()
        batch = self._take_batch()
        self._schedule_batch()
        try:
            if batch:
                results = await self._commit_batch([item.transaction for item in batch])
                self._commit_duration_s = self._loop.time() - started_at
                for submission, result in zip(batch, results, strict=True):
                    _resolve(submission, result)
        except Exception as error:
            if isinstance(error, StoreUnavailableError):
                # The traceback holds `batch`, whose futures hold the error: a cycle with prompts.
                error.__traceback__ = None
            for submission in batch:
                _resolve(submission, error)
        finally:
            self._tasks.discard(task)
            if self._current_task is task:
                self._current_task = None
            self._schedule_batch()
            if self._handle_idle and not self._queue and not self._tasks:
                self._handle_idle()

    def _take_batch(self) -> list[_Submission]:
        now, timeout_s = self._loop.time(), self._get_timeout_s()
        batch: list[_Submission] = []
        written_keys: set[bytes] = set()
        size_bytes = bulk_count = read_count = 0
        while self._queue and len(batch) < MAX_BATCH_TRANSACTIONS:
            submission = self._queue[0]
            if submission.submitted_at + timeout_s < now:
                error = QueueTimeoutError(f"timed out in the queue after {timeout_s:.3g} s")
                _resolve(self._queue.popleft(), error)
                continue
            size_bytes += submission.size_bytes
            bulk_count += submission.transaction.is_bulk
            read_count += len(submission.transaction.reads)
            if batch and (
                size_bytes > MAX_BATCH_BYTES
                or read_count > MAX_TRANSACTION_OPERATIONS
                or bulk_count > self._max_bulk_transactions
                or submission.conflicts_with(written_keys)
            ):
                break
            written_keys |= submission.written_keys
            batch.append(self._queue.popleft())
        attachment, self._attachment = self._attachment, None
        if attachment:
            if size_bytes > _MAX_ATTACHMENT_BATCH_BYTES or attachment.conflicts_with(written_keys):
                _resolve(attachment, QueueTimeoutError("the batch takes no attachment"))
            else:
                batch.append(attachment)
        self._delay_s = 0.0 if self._queue else math.inf
        if not self._queue:
            self.queued_bytes_by_tenant.clear()
        return batch


def _resolve(submission: _Submission, result: BatchResult) -> None:
    if submission.future.done():
        return
    if isinstance(result, Result):
        submission.future.set_result(result)
    elif isinstance(result, Exception):
        submission.future.set_exception(result)
    else:
        result.add_done_callback(lambda final: _resolve(submission, final.result()))


def validate_transaction(transaction: Transaction) -> tuple[set[bytes], int]:
    """Return the written keys and their size with the values.

    An invalid transaction is refused here, because etcd would refuse its whole batch.
    """
    written_keys = set(transaction.deletes)
    size_bytes = sum(map(len, written_keys))
    for key, value in transaction.puts:
        written_keys.add(key)
        size_bytes += len(key) + len(value)
    if len(written_keys) != len(transaction.puts) + len(transaction.deletes):
        raise ValueError("transaction writes a key twice")
    if size_bytes > MAX_TRANSACTION_BYTES:
        raise ValueError(f"transaction has {size_bytes} bytes, limit {MAX_TRANSACTION_BYTES}")
    reads, conflict_reads = transaction.reads, transaction.conflict_reads
    count = max(len(transaction.conditions), len(written_keys), len(reads), len(conflict_reads))
    if count > MAX_TRANSACTION_OPERATIONS:
        raise ValueError(f"transaction has {count} operations, limit {MAX_TRANSACTION_OPERATIONS}")
    for read in (*reads, *conflict_reads):
        if isinstance(read, KeyRange) and read.limit < 1:
            raise ValueError(f"range has limit {read.limit}, expected at least 1")
    return written_keys, size_bytes
