"""The last step of a submission: admission at this router, and the wait for its answer."""

import asyncio
from collections.abc import Callable

from msgspec.structs import replace

from hearthline.claims.records import Vote
from hearthline.protocol.engine_request import check_extra_fields
from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.parameters import TARGET_FIRST_TOKEN_S
from hearthline.router import failures
from hearthline.router.admission.control import check_context
from hearthline.router.capabilities import check_capabilities
from hearthline.router.catalogue import Catalogue
from hearthline.router.claims.collector import ELECTION_TIMEOUT_S
from hearthline.router.claims.creation import NewClaim
from hearthline.router.lookup.reader import RequestReader
from hearthline.router.placement.demand import MAX_SEARCH_S
from hearthline.router.requests.dependencies import Dependencies
from hearthline.router.requests.driver import OwnedRequest
from hearthline.router.requests.interfaces import Submission
from hearthline.router.requests.table import RequestTable
from hearthline.router.submission.handle import LocalHandle
from hearthline.router.submission.repeats import Repeats

_MAX_CLAIM_COUNT = 3
"""A submission may have to replace both an expired winner and this metro's cancelled loser."""
_ELECTION_MARGIN = 1.5
"""A factor for an election's expected time, which allows for its variance and for the commit."""
_SLOW_ELECTION_S = 0.2
_LONG_DEADLINE_S = TARGET_FIRST_TOKEN_S + ELECTION_TIMEOUT_S
_MIN_SEARCH_S = 0.15
_MIN_OUTAGE_S = 0.5
_OUTAGE_RETRY_RANGE_S = (2.0, 3.0)


class LocalSubmitter:
    """Makes this router the owner of a submission, whether its own client's or a forwarded one."""

    def __init__(
        self,
        dependencies: Dependencies,
        requests: RequestTable,
        reader: RequestReader,
        catalogue: Catalogue,
        repeats: Repeats,
    ) -> None:
        self.repeats = repeats
        self._runtime = dependencies.runtime
        self._admission = dependencies.admission
        self._readiness = dependencies.readiness
        self._fleet = dependencies.fleet
        self._requests = requests
        self._reader = reader
        self._catalogue = catalogue

    async def submit(
        self,
        submission: Submission,
        handle_repeat: Callable[[], None] = lambda: None,
    ) -> LocalHandle:
        """Return once the request is committed or found to be a repeat, or raise its refusal.

        `handle_repeat` is called as soon as its key is known to have a claim, or a slow election.
        """
        self._readiness.submitted_at = submission.received_at
        if submission.idempotency_key is not None:
            return await self._submit_keyed(submission, handle_repeat)
        request = self._admit_request(submission, None)
        if isinstance(result := await self._wait_for_answer(request), Failure):
            raise self.repeats.create_refusal(self._delay_retry(result), submission.tenant)
        return result

    def list_served_models(self) -> list[str]:
        """Return the models that have a linked GPU, and that the catalogue allows."""
        catalogue, fleet = self._catalogue, self._fleet
        names = filter(fleet.get_pool, fleet.list_models())
        return [name for name in names if name in catalogue.entries or not catalogue.has_entries]

    async def _submit_keyed(
        self, submission: Submission, handle_repeat: Callable[[], None]
    ) -> LocalHandle:
        submission, replaced_ids = replace(submission, needs_confirmation=True), tuple[str, ...]()
        for _ in range(_MAX_CLAIM_COUNT):
            result = await self._claim_key(submission, replaced_ids, handle_repeat)
            if isinstance(result, LocalHandle):
                return result
            if isinstance(result, Failure):
                if replaced_ids:  # Otherwise each retry would spend its deadline in the same way.
                    self.repeats.start_withdrawal(submission, replaced_ids)
                raise self.repeats.create_refusal(self._delay_retry(result), submission.tenant)
            submission = replace(submission, may_have_started=True)
            if result.claim:
                handle_repeat()
                if repeat := await self.repeats.open_repeat(submission, result):
                    return repeat
                replaced_ids += (result.claim.request_id,)
        raise self.repeats.create_refusal(failures.KEY_UNAVAILABLE, submission.tenant)

    async def _claim_key(
        self,
        submission: Submission,
        replaced_ids: tuple[str, ...],
        handle_repeat: Callable[[], None],
    ) -> LocalHandle | Vote | Failure:
        """Return a new request that has won the key, the vote for another one, or a refusal."""
        claim = self.repeats.create_claim(submission, replaced_ids)
        # A forwarder extends its timeout for a key that has had a claim.
        has_timeout = submission.is_forwarded and not (submission.is_flex or replaced_ids)
        election_s = _ELECTION_MARGIN * claim.estimate_election_s() if has_timeout else 0.0
        # It also extends that timeout for a slow election that the client's deadline allows.
        is_extended = (
            election_s > _SLOW_ELECTION_S and submission.get_deadline_s() >= _LONG_DEADLINE_S
        )
        request = self._admit_request(submission, claim, 0.0 if is_extended else election_s)
        refusal = request if isinstance(request, Failure) else None
        lookup = self.repeats.start_lookup(submission, claim.key_hash, refusal)
        try:
            if (handle := await self._wait_for_answer(request)) is failures.NEVER_ACKNOWLEDGED:
                handle = failures.KEY_EXPIRED  # The commit has found an archived claim.
            is_overdue = handle is failures.JOURNAL_SLOW and submission.is_forwarded
            if is_overdue and isinstance(request, OwnedRequest):
                request.abandon()  # Its retry may start in another metro, beside an early grant.
            if isinstance(handle, Failure) and claim.earlier_vote:
                return claim.earlier_vote
            if handle is failures.KEY_EXPIRED:
                handle_repeat()
            if isinstance(handle, Failure) and lookup:
                refused_id = None if isinstance(request, Failure) else request.info.request_id
                is_new = isinstance(request, OwnedRequest) and bool(request.state.may_grant_early)
                return await self.repeats.resolve_refusal(
                    lookup, submission, handle, refused_id, replaced_ids, is_probably_new=is_new
                )
        finally:
            if lookup:
                lookup.cancel()
        if isinstance(handle, Failure):
            return handle
        if is_extended:
            handle_repeat()
        has_won = False
        try:
            with self._admission.hold_election(submission.tenant, submission.policy):
                vote = await claim.result
            has_won = bool(vote and vote.claim and vote.claim.request_id == handle.info.request_id)
        finally:
            if not has_won:
                handle.abandon()
        return handle if has_won else vote or failures.KEY_UNAVAILABLE

    def _admit_request(
        self, submission: Submission, claim: NewClaim | None, election_s: float = 0.0
    ) -> OwnedRequest | Failure:
        """`election_s` is taken from the search's time. If too little remains, refuse at once."""
        failure = self._check_catalogue(submission) if submission.is_forwarded else None
        if election_s and not failure:
            due_at = submission.received_at + MAX_SEARCH_S - submission.reply_delay_s
            if 0 < due_at - self._runtime.get_time() - _MIN_SEARCH_S < election_s:
                return failures.VOTERS_BUSY
            submission = replace(submission, reply_delay_s=submission.reply_delay_s + election_s)
        return failure or self._requests.submit_request(submission, claim)

    async def _wait_for_answer(self, request: OwnedRequest | Failure) -> LocalHandle | Failure:
        if isinstance(request, Failure):
            return self._readiness.classify_refusal(request)
        try:
            failure = await request.answer
        except asyncio.CancelledError:
            request.abandon()
            raise
        if failure:
            return self._readiness.classify_refusal(failure)
        return LocalHandle(self._reader, request.info, request.info, request)

    def _check_catalogue(self, submission: Submission) -> Failure | None:
        """Return the refusal of a submission that this router's catalogue does not allow.

        The router that forwarded `submission` may have an older copy of the registry.
        """
        try:
            model = self._catalogue.get_model(submission.model)
            check_capabilities(submission.prompt.features, submission.model, model)
            check_extra_fields(submission.prompt.body, model.allowed_fields)
        except RequestError as error:
            return error.failure
        if not model.context_tokens:
            return None
        return check_context(submission.prompt, model.context_tokens)

    def _delay_retry(self, failure: Failure) -> Failure:
        """Lengthen the retry delay of a busy reply in an outage.

        While no home answers, the SDKs' two quick retries would both fall into the outage.
        """
        if failure.code != failures.FLEET_BUSY.code or not self._fleet.nodes:
            return failure
        heard_after = self._runtime.get_time() - _MIN_OUTAGE_S
        if any(node.gpus[0].state_at > heard_after for node in self._fleet.nodes.values()):
            return failure
        delay_ms = round(1000 * self._runtime.rng.uniform(*_OUTAGE_RETRY_RANGE_S))
        return replace(failure, retry_after_ms=max(delay_ms, failure.retry_after_ms or 0))
