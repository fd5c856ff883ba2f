"""One journal write of a request.

It is retried until it is known to have committed or lost, because a try that timed out may still
commit.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

from hearthline.journal.requests import DuplicateKeyError, OwnershipLostError
from hearthline.router import failures
from hearthline.router.requests import events
from hearthline.router.requests.context import RequestContext
from hearthline.store.interface import QueueTimeoutError, StoreUnavailableError

_RETRY_DELAY_S = 0.2

_T = TypeVar("_T")
_logger = logging.getLogger(__name__)


class Write(Generic[_T]):
    """Ends with `handle_commit`, or with `OwnershipLost`, `CreationDropped` or `EffectFailed`."""

    __slots__ = (
        "_context",
        "_handle_commit",
        "_is_active",
        "_may_be_stored",
        "_request_id",
        "_send",
        "_started_at",
    )

    def __init__(
        self,
        context: RequestContext,
        send: Callable[[], Awaitable[_T]],
        handle_commit: Callable[[_T], None],
    ) -> None:
        self._context = context
        self._request_id = context.work.info.request_id
        self._send = send
        self._handle_commit = handle_commit
        self._may_be_stored = bool(context.state.revision)
        self._is_active = True
        self._started_at = context.dependencies.runtime.get_time()
        context.dependencies.commit_lag.start_write(self._request_id, self._started_at)
        asyncio.ensure_future(send()).add_done_callback(self._handle_result)
        context.has_write = True

    def stop(self) -> None:
        """Make no more tries or callbacks."""
        if self._is_active:
            self._is_active = False
            self._context.dependencies.commit_lag.finish_write(self._request_id)

    def _handle_result(self, result: asyncio.Future[_T]) -> None:
        error = StoreUnavailableError("cancelled") if result.cancelled() else result.exception()
        if not self._is_active:
            return
        context = self._context
        now = context.dependencies.runtime.get_time()
        context.dependencies.commit_lag.record_try(self._request_id, now)
        was_never_sent = isinstance(error, QueueTimeoutError) and not self._may_be_stored
        if isinstance(error, StoreUnavailableError) and not was_never_sent:
            self._may_be_stored = True
            self._schedule_retry()
            return
        self.stop()
        if error is None:
            context.dependencies.commit_lag.record_commit(now)
            self._handle_commit(result.result())
        elif was_never_sent:
            context.handle_event(events.CreationDropped(failures.JOURNAL_UNAVAILABLE))
        elif isinstance(error, DuplicateKeyError):
            # It is reported only if the lookup that follows no longer finds the key.
            context.handle_event(events.CreationDropped(failures.KEY_EXPIRED))
        elif isinstance(error, OwnershipLostError):
            context.handle_event(events.OwnershipLost())
        else:
            _logger.error("write failed", exc_info=error, extra={"request_id": self._request_id})
            # Without a revision, no later write could replace a creation that may have committed.
            context.has_write, revision = False, context.state.revision
            context.handle_event(events.EffectFailed(False) if revision else events.OwnershipLost())

    def _schedule_retry(self) -> None:
        runtime = self._context.dependencies.runtime
        asyncio.get_running_loop().call_later(runtime.add_jitter(_RETRY_DELAY_S), self._retry_write)
        self._context.handle_event(events.WriteStalled(runtime.get_time() - self._started_at))

    def _retry_write(self) -> None:
        if not self._is_active:
            return
        # The heartbeat probes a failed journal, so that thousands of requests need not.
        if self._context.dependencies.membership.is_journal_available:
            asyncio.ensure_future(self._send()).add_done_callback(self._handle_result)
        else:
            self._schedule_retry()
