"""The journal writes of one request at the router that owns it.

A write is retried until it is known to have committed or lost, because one that timed out may
still commit. A lost write raises `OwnershipLostError`.
"""

import asyncio
import functools
from collections.abc import Awaitable, Callable
from typing import TypeVar

from msgspec.structs import replace

from hearthline.journal.records import Outcome, Record, UsageRecord, Work, extend_history
from hearthline.journal.requests import VersionedRecord
from hearthline.journal.store import QueueTimeoutError, StoreUnavailableError
from hearthline.protocol.errors import RequestError
from hearthline.protocol.messages import StopReason
from hearthline.router import failures
from hearthline.router.requests.context import RouterContext
from hearthline.router.requests.outcomes import Loss, was_refused
from hearthline.router.requests.readers import READER_TIMEOUT_S, Readers

_RETRY_DELAY_S = 0.2

_T = TypeVar("_T")


class RecordWriter:
    """Runs one write at a time. While a write stalls, it fails the readers that cannot wait."""

    def __init__(self, context: RouterContext, current: VersionedRecord, readers: Readers) -> None:
        self.current = current
        """The last committed record. Its revision is 0 until `commit_creation` has returned."""
        self.is_finalizing = False
        self._context = context
        self._readers = readers

    async def commit_creation(
        self, work: Work, body_hash: bytes, max_delay_s: float, handle_stall: Callable[[], None]
    ) -> None:
        """Raises `DuplicateKeyError` if another request holds the idempotency key.

        Raises `QueueTimeoutError` if the journal never got the write, so nothing needs settling.
        """
        create = functools.partial(
            self._context.journal.create, work, self.current.record, body_hash, max_delay_s
        )
        self.current = await self._retry_write(create, handle_stall)

    async def commit_abandonment(self, loss: Loss, *, may_be_visible: bool) -> None:
        """Advance the record to the next attempt, which has no node yet."""
        previous = self.current.record
        wall_time = self._context.runtime.get_wall_time()
        record = Record(
            previous.owner,
            previous.attempt + 1,
            node_id=None,
            started_count=previous.started_count - (loss.stop_reason is StopReason.REJECTED),
            was_restarted=previous.was_restarted or may_be_visible,
            previous_node_id=previous.node_id,
            abandoned_attempts=extend_history(previous, loss.cause, wall_time),
        )
        await self._update_record(record, self._fail_started_streams)

    async def commit_node(self, node_id: str) -> None:
        """Assign the record's attempt to `node_id`."""
        record = self.current.record
        started_count = record.started_count + 1
        await self._update_record(
            replace(record, node_id=node_id, started_count=started_count, previous_node_id=None)
        )

    async def commit_outcome(self, outcome: Outcome, usage: UsageRecord) -> int:
        """Replace the record with `outcome`, and return the revision of that write."""
        self.is_finalizing = True
        finalize = functools.partial(
            self._context.journal.finalize,
            self.current,
            outcome,
            usage,
            should_release_key=was_refused(outcome),
        )
        return await self._retry_write(finalize)

    async def _update_record(
        self, record: Record, handle_stall: Callable[[], None] | None = None
    ) -> None:
        update = functools.partial(self._context.journal.update, self.current, record)
        self.current = await self._retry_write(update, handle_stall)

    async def _retry_write(
        self, write: Callable[[], Awaitable[_T]], handle_stall: Callable[[], None] | None = None
    ) -> _T:
        context, request_id = self._context, self.current.request_id
        runtime, commit_lag = context.runtime, context.commit_lag
        started_at = runtime.get_time()
        should_try, may_have_record = True, bool(self.current.revision)
        commit_lag.start_write(request_id, started_at)
        try:
            while True:
                if should_try:
                    try:
                        return await write()
                    except StoreUnavailableError as error:
                        if isinstance(error, QueueTimeoutError) and not may_have_record:
                            raise
                        may_have_record = True
                    finally:
                        commit_lag.record_try(request_id, runtime.get_time())
                if handle_stall:
                    handle_stall()
                if runtime.get_time() - started_at > READER_TIMEOUT_S:
                    self._readers.fail_readers(lambda: RequestError(failures.JOURNAL_UNAVAILABLE))
                await asyncio.sleep(runtime.add_jitter(_RETRY_DELAY_S))
                # The heartbeat probes a failed journal, so that thousands of requests need not.
                should_try = context.membership.is_journal_available
        finally:
            commit_lag.finish_write(request_id)

    def _fail_started_streams(self) -> None:
        """A stream that has events of a lost attempt can never continue, so it need not wait."""
        failure = failures.JOURNAL_UNAVAILABLE
        self._readers.fail_streams(lambda cursor: failure if cursor.attempt else None)
