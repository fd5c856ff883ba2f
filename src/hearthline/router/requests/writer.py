"""One journal write of a request.

It is retried until it is known to have committed or lost, because a try that timed out may still
commit.
"""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

from hearthline.journal.requests import DuplicateKeyError, OwnershipLostError
from hearthline.router import failures
from hearthline.router.requests import events
from hearthline.router.requests.dependencies import Dependencies
from hearthline.store.interface import QueueTimeoutError, StoreUnavailableError

_RETRY_DELAY_S = 0.2

_T = TypeVar("_T")


class Write(Generic[_T]):
    """Ends with one call of `handle_commit`, or with `OwnershipLost` or `CreationDropped`."""

    __slots__ = (
        "_dependencies",
        "_handle_commit",
        "_handle_event",
        "_is_active",
        "_may_be_stored",
        "_request_id",
        "_send",
        "_started_at",
    )

    def __init__(
        self,
        dependencies: Dependencies,
        request_id: str,
        send: Callable[[], Awaitable[_T]],
        handle_commit: Callable[[_T], None],
        handle_event: Callable[[events.RequestEvent], None],
        *,
        is_creation: bool,
    ) -> None:
        self._dependencies = dependencies
        self._request_id = request_id
        self._send = send
        self._handle_commit = handle_commit
        self._handle_event = handle_event
        self._may_be_stored = not is_creation
        self._is_active = True
        self._started_at = dependencies.runtime.get_time()
        dependencies.commit_lag.start_write(request_id, self._started_at)
        asyncio.ensure_future(send()).add_done_callback(self._handle_result)

    def stop(self) -> None:
        """Make no more tries or callbacks."""
        if self._is_active:
            self._is_active = False
            self._dependencies.commit_lag.finish_write(self._request_id)

    def _handle_result(self, result: asyncio.Future[_T]) -> None:
        error = StoreUnavailableError("cancelled") if result.cancelled() else result.exception()
        if not self._is_active:
            return
        now = self._dependencies.runtime.get_time()
        self._dependencies.commit_lag.record_try(self._request_id, now)
        was_never_sent = isinstance(error, QueueTimeoutError) and not self._may_be_stored
        if isinstance(error, StoreUnavailableError) and not was_never_sent:
            self._may_be_stored = True
            self._schedule_retry()
            return
        self.stop()
        if error is None:
            self._handle_commit(result.result())
        elif was_never_sent:
            self._handle_event(events.CreationDropped(failures.JOURNAL_UNAVAILABLE))
        elif isinstance(error, DuplicateKeyError):
            # It is reported only if the lookup that follows no longer finds the key.
            self._handle_event(events.CreationDropped(failures.KEY_EXPIRED))
        else:
            self._handle_event(events.OwnershipLost())
            if not isinstance(error, OwnershipLostError):
                raise error

    def _schedule_retry(self) -> None:
        runtime = self._dependencies.runtime
        asyncio.get_running_loop().call_later(runtime.add_jitter(_RETRY_DELAY_S), self._retry_write)
        self._handle_event(events.WriteStalled(runtime.get_time() - self._started_at))

    def _retry_write(self) -> None:
        if not self._is_active:
            return
        # The heartbeat probes a failed journal, so that thousands of requests need not.
        if self._dependencies.membership.is_journal_available:
            asyncio.ensure_future(self._send()).add_done_callback(self._handle_result)
        else:
            self._schedule_retry()
