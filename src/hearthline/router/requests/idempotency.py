"""The lookup of an idempotency key that precedes a refusal. A creation checks the key itself."""

import asyncio
import hashlib
from http import HTTPStatus

from hearthline.journal.records import IdempotencyClaim
from hearthline.journal.requests import RequestJournal
from hearthline.journal.store import StoreUnavailableError
from hearthline.protocol.errors import Failure
from hearthline.protocol.parameters import TARGET_FIRST_TOKEN_S
from hearthline.router import failures
from hearthline.router.admission.rate_limits import TokenBucket
from hearthline.router.requests.interfaces import Submission
from hearthline.runtime import Runtime

MAX_LOOKUPS_PER_S = 50
"""For requests that admission refuses. Beyond it, a flood of refusals would load the journal."""

_LOOKUP_BURST = 200
_MAX_READ_BYTES_PER_S = 1 << 20
"""Of the bodies of keyed requests that their headers alone would have refused."""
_MIN_TIMEOUT_S = 0.1
"""A search that leaves a lookup less time than this does not show that the journal is down."""
_ROUTER_FAILURES = (failures.ROUTER_STALLED, failures.NOT_READY, failures.DRAINING)
"""They send the client to another router, so they are due as soon as a busy reply."""


def hash_idempotency_key(tenant: str, key: str) -> bytes:
    return hashlib.sha256(f"{tenant}\n{key}".encode(errors="surrogatepass")).digest()


class KeyLookups:
    def __init__(self, runtime: Runtime, journal: RequestJournal) -> None:
        self._get_time = runtime.get_time
        self._journal = journal
        self._budget = TokenBucket()
        self._reading_budget = TokenBucket()

    def take_reading_budget(self, byte_count: int) -> bool:
        cost_s = max(byte_count / _MAX_READ_BYTES_PER_S, 1 / MAX_LOOKUPS_PER_S)
        return self._reading_budget.take_token(1, 5, self._get_time(), cost_s)

    def take_budget(self) -> bool:
        return self._budget.take_token(MAX_LOOKUPS_PER_S, _LOOKUP_BURST, self._get_time())

    async def resolve_refusal(
        self, submission: Submission, idempotency_hash: bytes, failure: Failure
    ) -> IdempotencyClaim | Failure:
        """Return the key's claim, or the failure to report."""
        if failure in (failures.JOURNAL_UNAVAILABLE, failures.KEY_RELEASED):
            return failure
        is_busy = failure.status == HTTPStatus.TOO_MANY_REQUESTS
        time_left_s = submission.received_at + TARGET_FIRST_TOKEN_S - self._get_time()
        is_urgent = is_busy or failure in _ROUTER_FAILURES
        try:
            async with asyncio.timeout(max(time_left_s, _MIN_TIMEOUT_S) if is_urgent else None):
                claim = await self._journal.read_claim(idempotency_hash)
        except TimeoutError:
            return failures.JOURNAL_UNAVAILABLE if is_busy else failure
        except StoreUnavailableError:
            return failures.JOURNAL_UNAVAILABLE
        return claim or failure
