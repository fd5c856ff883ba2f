"""Attaches a submission to the earlier request that holds its idempotency key."""

import asyncio
import contextlib
import math
from http import HTTPStatus

from hearthline.claims.records import HASH_BYTES, Claim, Vote, hash_idempotency_key
from hearthline.claims.table import ClaimTable
from hearthline.journal.records import Outcome
from hearthline.protocol.errors import Failure, RequestError
from hearthline.router import failures
from hearthline.router.claims.checks import KeyChecks
from hearthline.router.claims.creation import NewClaim
from hearthline.router.claims.voting import KeyAddress, Voting
from hearthline.router.lookup.reader import RequestReader
from hearthline.router.placement.demand import MAX_SEARCH_S
from hearthline.router.requests.dependencies import Dependencies
from hearthline.router.requests.interfaces import Submission, get_info
from hearthline.router.requests.outcomes import was_refused
from hearthline.router.submission.handle import LocalHandle
from hearthline.router.submission.key_lookup import KeyLookup, LookupBudget

_FINAL_STATUSES = (HTTPStatus.BAD_REQUEST, HTTPStatus.NOT_FOUND)
"""No retry follows these, so the key is always looked up. The API limits refused bodies."""
_OVERLOAD_LAG_S = 0.005
"""Beyond this lag of the event loop, a confirmed lookup outlasts the time for a busy reply."""


class Repeats:
    """Creates the claims of keyed submissions, and finds and opens the requests that they repeat.

    `replaced_ids` names requests whose claims the submission may replace, as `open_repeat` found.
    """

    def __init__(
        self,
        dependencies: Dependencies,
        reader: RequestReader,
        table: ClaimTable,
        voting: Voting,
        checks: KeyChecks,
    ) -> None:
        self.lookup_budget = LookupBudget(dependencies.runtime)
        self._runtime = dependencies.runtime
        self._loop_lag = dependencies.fleet.loop_lag
        self._metrics = dependencies.metrics
        self._reader = reader
        self._table = table
        self._voting = voting
        self._checks = checks
        self._journal = dependencies.journal

    def create_claim(self, submission: Submission, replaced_ids: tuple[str, ...]) -> NewClaim:
        """Return the claim of a keyed submission.

        Raise a refusal if the key's voters are known to be down, so that no GPU is used.
        """
        if not self._voting.can_decide(key := _get_key(submission)):
            raise self.create_refusal(failures.KEY_UNAVAILABLE, submission.tenant)
        body_hash = (submission.canonical_hash or submission.body_hash)[:HASH_BYTES]
        tenant_retention_s = self._journal.get_tenant_retention_s(submission.tenant)
        retention_s = min(self._journal.retention.outcome_s, tenant_retention_s or math.inf)
        return NewClaim(
            self._runtime,
            self._table,
            self._voting,
            self._checks,
            key,
            body_hash,
            retention_s,
            replaced_ids,
            submission.received_at + MAX_SEARCH_S,
            is_retry=submission.is_retry,
        )

    def start_withdrawal(self, submission: Submission, replaced_ids: tuple[str, ...]) -> None:
        key = _get_key(submission)
        self._runtime.spawn_task(self._voting.withdraw_claims(key, None, replaced_ids))

    def start_lookup(
        self, submission: Submission, key_hash: bytes, refusal: Failure | None
    ) -> KeyLookup | None:
        """Return None if admission's `refusal` has to stand without a lookup."""
        if refusal and not (refusal.status in _FINAL_STATUSES or self.lookup_budget.take_budget()):
            return None
        # A refusal's time includes the wait behind a stall, and the loop's lag until the reply.
        loop_lag, received_at = self._loop_lag, submission.received_at
        delay_s = min(submission.waited_s, loop_lag.get_backlog_age_s(received_at))
        delay_s += 2 * loop_lag.standing_lag_s
        return KeyLookup(self._runtime, self._table, key_hash, received_at - delay_s)

    async def resolve_refusal(
        self,
        lookup: KeyLookup,
        submission: Submission,
        failure: Failure,
        refused_id: str | None,
        replaced_ids: tuple[str, ...],
        *,
        is_probably_new: bool,
    ) -> Vote | Failure:
        """Return the vote for the request that `submission` repeats, or the failure to report."""
        is_shed = failure.code == failures.FLEET_BUSY.code and (is_probably_new or not refused_id)
        is_lagging = self._loop_lag.standing_lag_s > _OVERLOAD_LAG_S
        if is_shed and (self.lookup_budget.is_overloaded or is_lagging) and not submission.is_retry:
            found = await lookup.resolve_overload(failure)
        else:
            found = await lookup.resolve_refusal(failure, refused_id)
        own_claim = found if isinstance(found, Claim) else None
        if isinstance(found, Failure) and found.status not in _FINAL_STATUSES:
            return found
        vote = await self._resolve_key(submission, own_claim, replaced_ids)
        return vote if vote.claim and vote.claim.request_id not in replaced_ids else failure

    async def find_repeat(self, submission: Submission) -> LocalHandle | None:
        """Return a handle of the request with this idempotency key and body hash, or None."""
        vote = await self._resolve_key(submission, None, ())
        is_repeat = vote.claim and _is_same_body(vote.claim, submission)
        return await self.open_repeat(submission, vote) if is_repeat else None

    async def find_refused_repeat(self, submission: Submission) -> LocalHandle | None:
        """Look for the key within the lookup budget and the time for a refusal."""
        vote, timeout_s = None, submission.received_at + MAX_SEARCH_S - self._runtime.get_time()
        if timeout_s > 0 and self.lookup_budget.take_budget():
            with contextlib.suppress(RequestError, TimeoutError):
                async with asyncio.timeout(timeout_s):
                    vote = await self._voting.resolve_key(_get_key(submission), None, ())
        return await self.open_repeat(submission, vote) if vote and vote.claim else None

    async def open_repeat(self, submission: Submission, vote: Vote) -> LocalHandle | None:
        """Return a handle of the request that has won, or None if the key is free again.

        That needs an outcome which no client has seen, or a request that has ended and is past its
        retention. One that is gone earlier was deleted or lost, and must not run again.
        """
        claim, tenant = vote.claim, submission.tenant
        assert claim, "open_repeat without a claim"
        is_same_body = _is_same_body(claim, submission)
        try:
            if await self._reader.is_lost_with_metro(claim.request_id):
                raise RequestError(failures.EXPIRED)
            if submission.is_forwarded:  # Its proof is valid only from the metro that it entered.
                state = await self._reader.check_claim(
                    tenant, claim.request_id, keeps_hold=submission.names_conversation
                )
            else:
                state = await self._reader.describe(tenant, claim.request_id, key=submission.key)
        except RequestError as error:
            failure = error.failure
            if failure.status == HTTPStatus.NOT_FOUND:  # Its metro has left the fleet.
                failure = failures.EXPIRED
            if failure.status == HTTPStatus.GONE and (
                vote.is_past_retention or await self._voting.was_refused(claim)
            ):
                return None
            if failure.code == failures.METRO_UNAVAILABLE.code:
                failure = failures.KEY_UNAVAILABLE
            if not is_same_body and failure.status == HTTPStatus.GONE:
                failure = failures.KEY_REUSED
            raise self.create_refusal(failure, tenant) from None
        if isinstance(state, Outcome):
            # A stored response outlasts its key. The wall clock can only lengthen the key's life.
            is_old = self._runtime.get_wall_time() > state.finished_at + claim.retention_s
            if was_refused(state) or (vote.is_past_retention and is_old):
                return None
        info = get_info(state)
        # The request's own metro has the last word, because another may have forged the claim.
        if not is_same_body or info.idempotency_hash not in (b"", _get_key(submission).key_hash):
            raise self.create_refusal(failures.KEY_REUSED, tenant)
        return LocalHandle(self._reader, info, state, None, submission.key)

    def create_refusal(self, failure: Failure, tenant: str) -> RequestError:
        """Count `failure` in the metrics, and return it as the client's error."""
        self._metrics.record_refusal(failure, tenant)
        return failures.create_client_error(failure, self._runtime.add_jitter)

    async def _resolve_key(
        self, submission: Submission, claim: Claim | None, replaced_ids: tuple[str, ...]
    ) -> Vote:
        try:
            return await self._voting.resolve_key(_get_key(submission), claim, replaced_ids)
        except RequestError as error:
            raise self.create_refusal(error.failure, submission.tenant) from None


def _get_key(submission: Submission) -> KeyAddress:
    key_hash = hash_idempotency_key(submission.tenant, submission.idempotency_key or "")
    return KeyAddress(key_hash, submission.tenant, submission.route)


def _is_same_body(claim: Claim, submission: Submission) -> bool:
    """Return whether `submission` has the body that `claim` was made for.

    A migrated claim may have the literal hash of a body that also has a canonical one.
    """
    hashes = submission.body_hash, submission.canonical_hash or submission.body_hash
    return claim.body_hash in (each[:HASH_BYTES] for each in hashes)
