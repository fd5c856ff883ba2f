"""The lookup of an idempotency key that precedes a refusal, and never delays a busy reply."""

import asyncio
import hashlib
import math
from http import HTTPStatus

from hearthline.journal.records import IdempotencyClaim
from hearthline.journal.store import StoreUnavailableError
from hearthline.protocol.errors import Failure
from hearthline.router import failures
from hearthline.router.placement.demand import TARGET_FIRST_TOKEN_S
from hearthline.router.requests.context import RouterContext
from hearthline.router.requests.interfaces import Submission

_LEAD_S = 0.3
"""A lookup starts this long before a busy reply is due, even if the search is still running."""
_MIN_TIMEOUT_S = 0.1
"""Only a stall of the router leaves a lookup less time than this."""
_ROUTER_FAILURES = (failures.ROUTER_STALLED, failures.NOT_READY, failures.DRAINING)
"""They send the client to another router, so they are due as soon as a busy reply."""


class KeyLookup:
    """Most requests are accepted before it starts, and their creation checks the key instead."""

    def __init__(self, context: RouterContext, submission: Submission) -> None:
        scoped_key = f"{submission.tenant}\n{submission.idempotency_key}"
        self.idempotency_hash = hashlib.sha256(scoped_key.encode(errors="surrogatepass")).digest()
        self._context = context
        self._body_hash = submission.body_hash
        self._refuse_at = submission.received_at + TARGET_FIRST_TOKEN_S
        self._started_at = math.inf
        self._task: asyncio.Task[IdempotencyClaim | Failure | None] | None = None
        delay_s = self._refuse_at - _LEAD_S - context.runtime.get_time()
        self._timer = asyncio.get_running_loop().call_later(delay_s, self._start_read)

    def cancel(self) -> None:
        """Discard the read, so that a later `resolve_refusal` starts a new one."""
        self._timer.cancel()
        if self._task:
            self._task.cancel()
            self._task = None

    async def resolve_refusal(self, failure: Failure) -> str | Failure:
        """Return the ID of the first request with this key and body, or the failure to report."""
        if failure in (failures.JOURNAL_UNAVAILABLE, failures.KEY_RELEASED):
            return failure
        task, timeout_s = self._start_read(), None
        is_busy = failure.status == HTTPStatus.TOO_MANY_REQUESTS
        if is_busy or failure in _ROUTER_FAILURES:
            timeout_s = self._refuse_at - self._context.runtime.get_time()
        if not task.done():
            await asyncio.wait([task], timeout=timeout_s)
        if not task.done():
            if not is_busy:
                return failure
            had_time = self._refuse_at - self._started_at >= _MIN_TIMEOUT_S
            return failures.JOURNAL_UNAVAILABLE if had_time else failures.ROUTER_STALLED
        result = task.result()
        if isinstance(result, IdempotencyClaim):
            return result.request_id if result.body_hash == self._body_hash else failures.KEY_REUSED
        return result or failure

    def _start_read(self) -> asyncio.Task[IdempotencyClaim | Failure | None]:
        if not self._task:
            self._started_at = self._context.runtime.get_time()
            self._task = asyncio.create_task(self._read_claim())
        return self._task

    async def _read_claim(self) -> IdempotencyClaim | Failure | None:
        try:
            return await self._context.journal.read_claim(self.idempotency_hash)
        except StoreUnavailableError:
            return failures.JOURNAL_UNAVAILABLE
