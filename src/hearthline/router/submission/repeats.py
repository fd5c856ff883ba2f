"""Attaches a submission to the earlier request that holds its idempotency key."""

from http import HTTPStatus

from hearthline.journal.records import IdempotencyClaim, Outcome
from hearthline.protocol.errors import Failure, RequestError
from hearthline.router import failures
from hearthline.router.lookup.reader import RequestReader
from hearthline.router.requests.dependencies import Dependencies
from hearthline.router.requests.idempotency import KeyLookup, LookupBudget
from hearthline.router.requests.interfaces import Submission, get_info
from hearthline.router.requests.outcomes import was_refused
from hearthline.router.submission.handle import LocalHandle

_FINAL_STATUSES = (HTTPStatus.BAD_REQUEST, HTTPStatus.NOT_FOUND)
"""No retry follows these, so the key is always looked up. The API limits refused bodies."""


class Repeats:
    """Looks up the keys of refused submissions, and opens the requests that it finds."""

    def __init__(self, dependencies: Dependencies, reader: RequestReader) -> None:
        self.lookup_budget = LookupBudget(dependencies.runtime)
        self._runtime = dependencies.runtime
        self._journal = dependencies.journal
        self._loop_lag = dependencies.fleet.loop_lag
        self._metrics = dependencies.metrics
        self._reader = reader

    def start_lookup(
        self, submission: Submission, idempotency_hash: bytes, refusal: Failure | None
    ) -> KeyLookup | None:
        """Return None if admission's `refusal` has to stand without a lookup."""
        if refusal and not (refusal.status in _FINAL_STATUSES or self.lookup_budget.take_budget()):
            return None
        # A refusal's time includes the wait behind a stall, and the loop's lag until the reply.
        loop_lag, received_at = self._loop_lag, submission.received_at
        delay_s = min(submission.waited_s, loop_lag.get_backlog_age_s(received_at))
        delay_s += 2 * loop_lag.standing_lag_s
        return KeyLookup(self._runtime, self._journal, idempotency_hash, received_at - delay_s)

    async def resolve_refusal(
        self, lookup: KeyLookup, submission: Submission, failure: Failure, refused_id: str | None
    ) -> IdempotencyClaim | Failure:
        """Return the claim that `submission` repeats, or the failure to report."""
        is_shed = failure.code == failures.FLEET_BUSY.code and not refused_id
        if is_shed and self.lookup_budget.is_overloaded and not submission.is_retry:
            return await lookup.resolve_overload(failure)
        return await lookup.resolve_refusal(failure, refused_id)

    async def open_repeat(self, submission: Submission, claim: IdempotencyClaim) -> LocalHandle:
        """Return a handle of the request that holds `claim`."""
        if not is_same_body(claim, submission):
            raise self.create_refusal(failures.KEY_REUSED, submission.tenant)
        state = await self._reader.describe(
            submission.tenant, claim.request_id, key_hash=submission.key_hash
        )
        if isinstance(state, Outcome) and was_refused(state):
            raise self.create_refusal(failures.KEY_RELEASED, submission.tenant)
        return LocalHandle(self._reader, get_info(state), state, None)

    def create_refusal(self, failure: Failure, tenant: str) -> RequestError:
        """Count `failure` in the metrics, and return it as the client's error."""
        self._metrics.record_refusal(failure, tenant)
        return failures.create_client_error(failure, self._runtime.add_jitter)


def is_same_body(claim: IdempotencyClaim, submission: Submission) -> bool:
    """A claim that release 0.7.0 stored has no `canonical_hash`."""
    first, repeat = (each.canonical_hash or each.body_hash for each in (claim, submission))
    return first == repeat or claim.body_hash == submission.body_hash
