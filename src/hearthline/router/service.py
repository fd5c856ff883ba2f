"""The `RequestService` of a router. The API, the simulator and forwarding routers all call it."""

import asyncio
import contextlib
import math
from collections.abc import Coroutine, Sequence
from http import HTTPStatus
from typing import Any

import msgspec
from msgspec.structs import replace

from hearthline.journal.records import IdempotencyClaim, Outcome, Receipt, RequestInfo
from hearthline.journal.requests import OwnershipLostError
from hearthline.protocol.errors import Failure, RequestError
from hearthline.router import failures
from hearthline.router.admission.control import check_context
from hearthline.router.admission.tenants import Tenants
from hearthline.router.capabilities import check_capabilities
from hearthline.router.catalogue import Catalogue
from hearthline.router.forwarding.forwarder import Forwarder
from hearthline.router.forwarding.owner import CountedRefusalError
from hearthline.router.lookup.resolver import Resolver
from hearthline.router.metros.metros import RemoteMetros
from hearthline.router.metros.table import TableReplica
from hearthline.router.placement.demand import MAX_SEARCH_S
from hearthline.router.requests.dependencies import Dependencies
from hearthline.router.requests.driver import OwnedRequest
from hearthline.router.requests.idempotency import KeyLookup, LookupBudget, hash_idempotency_key
from hearthline.router.requests.interfaces import (
    Cursor,
    PartialOutput,
    RequestHandle,
    Sink,
    Submission,
)
from hearthline.router.requests.outcomes import was_refused
from hearthline.router.requests.readers import Stream, find_cursor_conflict
from hearthline.router.requests.table import RequestTable
from hearthline.router.rpc.queries import Answer, Operation, Query
from hearthline.router.rpc.rate_grants import RateGrants

_FINAL_STATUSES = (HTTPStatus.BAD_REQUEST, HTTPStatus.NOT_FOUND)
"""No retry follows these, so the key is always looked up. The API limits refused bodies."""
_MIN_OUTAGE_S = 0.5
_OUTAGE_RETRY_RANGE_S = (2.0, 3.0)


class RouterService:
    def __init__(
        self,
        metro: str,
        dependencies: Dependencies,
        tenants: Tenants,
        requests: RequestTable,
        resolver: Resolver,
        replica: TableReplica,
        metros: RemoteMetros,
        rate_grants: RateGrants,
        catalogue: Catalogue,
    ) -> None:
        self.submitted_at = -math.inf
        """When the latest request arrived."""
        self._runtime = dependencies.runtime
        self._readiness = dependencies.readiness
        self._membership = dependencies.membership
        self._admission = dependencies.admission
        self._journal = dependencies.journal
        self._fleet = dependencies.fleet
        self._metrics = dependencies.metrics
        self._lookup_budget = LookupBudget(dependencies.runtime)
        self._metro = metro
        self._tenants = tenants
        self._requests = requests
        self._resolver = resolver
        self._rate_grants = rate_grants
        self._catalogue = catalogue
        self.forwarder = Forwarder(metro, dependencies, tenants, replica, metros, resolver, self)

    @property
    def is_ready(self) -> bool:
        return self.is_locally_ready or (self.forwarder.is_ready and self.needs_forwarding())

    def needs_forwarding(self) -> bool:
        """Return whether this router may accept requests, but only for other metros."""
        if self._readiness.is_withdrawn or self._readiness.is_starting:
            return False
        return not self.is_locally_ready and self._tenants.is_verified()

    @property
    def is_locally_ready(self) -> bool:
        return (
            not self._readiness.is_withdrawn
            and self._membership.is_registry_current
            and self._tenants.is_verified()
            and self._readiness.is_discovery_complete
            and self._membership.is_journal_available
            and any(not node.health.is_unresponsive for node in self._fleet.nodes.values())
        )

    @property
    def is_forwarding(self) -> bool:
        return self.forwarder.is_active

    def get_retention_s(self, metro: str | None) -> float:
        return self._resolver.get_retention_s(metro)

    def get_journal_time_s(self, metro: str | None) -> float | None:
        return self._membership.journal_state.time_s if metro == self._metro else None

    def select_turn_metro(
        self, tenant: str, model: str, parent_metro: str, *, is_keyed: bool
    ) -> str | None:
        return self.forwarder.select_turn_metro(tenant, model, parent_metro, is_keyed=is_keyed)

    def authenticate(self, api_key: str) -> str:
        try:
            return self._tenants.authenticate(api_key)
        except RequestError as error:
            raise failures.create_client_error(error.failure, self._runtime.add_jitter) from None

    async def answer_peer(self, query: Query, sink: Sink, peer_metro: str) -> Answer:
        """The registry of the caller's metro may lack a revocation."""
        if query.key_hash and peer_metro != self._metro:
            try:
                self._tenants.check_forwarded_key(query.key_hash, query.tenant)
                if not self._membership.is_registry_current:
                    raise RequestError(failures.JOURNAL_UNAVAILABLE)
            except RequestError as error:
                raise failures.create_client_error(
                    error.failure, self._runtime.add_jitter
                ) from None
        return await self._resolver.answer_peer(query, sink, peer_metro)

    @property
    def is_draining(self) -> bool:
        return self._readiness.is_withdrawn

    def check_headers(
        self, tenant: str, byte_count: int, *, is_retry: bool = False, is_keyed: bool = False
    ) -> Failure | None:
        now = self._runtime.get_time()
        if not (
            failure := self._admission.check_headers(tenant, byte_count, now, is_retry=is_retry)
        ):
            return None
        if is_keyed and self._lookup_budget.take_reading_budget(
            tenant, byte_count, is_retry=is_retry
        ):
            return None  # It may repeat an accepted request, which only its body can show.
        self._metrics.record_refusal(failure, tenant)
        self._metrics.record_reply(failure)
        return failure

    def count_refusal(self, failure: Failure) -> None:
        self._metrics.record_refusal(failure)
        self._metrics.record_reply(failure)

    def get_rate_limit_headers(self, tenant: str) -> dict[str, str]:
        return self._admission.get_rate_limit_headers(tenant, self._runtime.get_time())

    def submit(
        self, submission: Submission, *, needs_grant: bool = True
    ) -> Coroutine[Any, Any, RequestHandle]:
        self.submitted_at = submission.received_at
        if needs_grant and self._tenants.get_rate_limit(submission.tenant):
            return self._submit_after_grant(submission)
        if self.forwarder.is_active or submission.idempotency_key is not None:
            return self.forwarder.submit(submission)
        return self.submit_locally(submission, is_only_try=True)

    async def _submit_after_grant(self, submission: Submission) -> RequestHandle:
        address, wait_s = await self._rate_grants.acquire_grant(submission.tenant)
        submission = replace(submission, rate_wait_s=wait_s)
        try:
            handle = await self.submit(submission, needs_grant=False)
        except RequestError:
            self._refund_grant(address, submission.tenant)
            raise
        if handle.is_repeat:
            self._refund_grant(address, submission.tenant)
        return handle

    def _refund_grant(self, address: str | None, tenant: str) -> None:
        if address:
            self._runtime.spawn_task(self._rate_grants.refund_grant(address, tenant))

    async def submit_locally(
        self,
        submission: Submission,
        conditions: Sequence[tuple[bytes, int]] = (),
        *,
        is_only_try: bool = False,
    ) -> RequestHandle:
        """Without `is_only_try`, a forwarder decides which reply the client gets."""
        self.submitted_at, key = submission.received_at, submission.idempotency_key
        idempotency_hash = b"" if key is None else hash_idempotency_key(submission.tenant, key)
        request = (
            self._admission.describe_rate_limit(submission.rate_wait_s)
            if submission.rate_wait_s
            else (submission.needs_confirmation and self._check_catalogue(submission))
            or self._requests.submit_request(submission, idempotency_hash, conditions)
        )
        lookup = None
        if key is not None and (
            isinstance(request, OwnedRequest)
            or request.status in _FINAL_STATUSES
            or self._lookup_budget.take_budget()
        ):
            lookup = self._create_lookup(submission, idempotency_hash)
        try:
            if not isinstance(request, OwnedRequest):
                failure = request
            elif refusal := await request.answer:
                failure = refusal
            else:
                return _Handle(self, request.info, request.info, request)
            failure = self._readiness.classify_refusal(failure)
            refused_id = request.info.request_id if isinstance(request, OwnedRequest) else None
            is_shed = failure.code == failures.FLEET_BUSY.code and not refused_id
            if lookup and is_shed and self._lookup_budget.is_overloaded and not submission.is_retry:
                found = await lookup.resolve_overload(failure)
            else:
                found = await lookup.resolve_refusal(failure, refused_id) if lookup else failure
        except asyncio.CancelledError:
            if isinstance(request, OwnedRequest):
                request.abandon()
            raise
        finally:
            if lookup:
                lookup.cancel()
        if isinstance(found, IdempotencyClaim):
            if refused_id and not submission.is_rate_counted:
                self._admission.refund_request(submission.tenant)
            return await self.open_repeat(submission, found)
        if is_only_try:
            self._metrics.record_reply(found)
        error = self._create_refusal(self._delay_retry(found), submission.tenant)
        raise (CountedRefusalError if refused_id else RequestError)(error.failure)

    def list_served_models(self) -> list[str]:
        catalogue, fleet = self._catalogue, self._fleet
        names = filter(fleet.get_pool, fleet.list_models())
        return [name for name in names if name in catalogue.entries or not catalogue.has_entries]

    def _check_catalogue(self, submission: Submission) -> Failure | None:
        """The router that forwarded `submission` lacks the entries of this router's file."""
        try:
            model = self._catalogue.get_model(submission.model)
            if model.capabilities is not None:
                check_capabilities(msgspec.json.decode(submission.prompt.body), model)
        except RequestError as error:
            return error.failure
        if not model.context_tokens:
            return None
        return check_context(submission.prompt, model.context_tokens)

    def _create_lookup(self, submission: Submission, idempotency_hash: bytes) -> KeyLookup:
        """A refusal's time includes the wait behind a stall, and the loop's lag until the reply."""
        loop_lag, received_at = self._fleet.loop_lag, submission.received_at
        delay_s = min(submission.waited_s, loop_lag.get_backlog_age_s(received_at))
        delay_s += 2 * loop_lag.standing_lag_s
        return KeyLookup(self._runtime, self._journal, idempotency_hash, received_at - delay_s)

    def _delay_retry(self, failure: Failure) -> Failure:
        """While no home answers, the SDKs' two quick retries would both fall into the outage."""
        if failure.code != failures.FLEET_BUSY.code or not self._fleet.nodes:
            return failure
        heard_after = self._runtime.get_time() - _MIN_OUTAGE_S
        if any(node.gpus[0].state_at > heard_after for node in self._fleet.nodes.values()):
            return failure
        delay_ms = round(1000 * self._runtime.rng.uniform(*_OUTAGE_RETRY_RANGE_S))
        return replace(failure, retry_after_ms=max(delay_ms, failure.retry_after_ms or 0))

    async def find_repeat(self, submission: Submission) -> RequestHandle | None:
        try:
            claim = await self.forwarder.owner.find_claim(submission)
        except RequestError as error:
            raise self._create_refusal(error.failure, submission.tenant) from None
        if not claim or not _is_same_body(claim, submission):
            return None
        return await self.open_repeat(submission, claim)

    async def find_refused_repeat(self, submission: Submission) -> RequestHandle | None:
        claim, timeout_s = None, submission.received_at + MAX_SEARCH_S - self._runtime.get_time()
        if timeout_s > 0 and self._lookup_budget.take_budget():
            with contextlib.suppress(RequestError, TimeoutError):
                async with asyncio.timeout(timeout_s):
                    claim = await self.forwarder.owner.find_claim(submission)
        return await self.open_repeat(submission, claim) if claim else None

    async def open_repeat(self, submission: Submission, claim: IdempotencyClaim) -> RequestHandle:
        if not _is_same_body(claim, submission):
            raise self._create_refusal(failures.KEY_REUSED, submission.tenant)
        query = Query(
            Operation.DESCRIBE, submission.tenant, claim.request_id, key_hash=submission.key_hash
        )
        answer = await self._resolver.resolve_query(query)
        if answer.outcome and was_refused(answer.outcome):
            raise self._create_refusal(failures.KEY_RELEASED, submission.tenant)
        return _Handle(self, answer.info, answer.outcome or answer.info, None)

    def list_pending_receipts(self) -> list[str]:
        """Return the request IDs of the receipts that an exit of this process would lose."""
        return self._resolver.receipts.list_pending_ids()

    def report_delivery(self, info: RequestInfo, receipt: Receipt) -> None:
        self._resolver.receipts.send_receipt(info, receipt)

    async def describe(
        self,
        tenant: str,
        request_id: str,
        cursor: Cursor | None = None,
        key_hash: str = "",
        *,
        is_poll: bool = False,
    ) -> RequestInfo | Outcome:
        operation = Operation.POLL if is_poll else Operation.DESCRIBE
        query = Query(operation, tenant, request_id, cursor, key_hash=key_hash)
        answer = await self._resolver.resolve_query(query)
        if cursor and answer.outcome:
            if answer.outcome.failure:
                raise RequestError(answer.outcome.failure)
            _check_cursor(cursor, answer.outcome)
        return answer.outcome or answer.info

    async def read_output(
        self, tenant: str, request_id: str, key_hash: str = ""
    ) -> PartialOutput | Outcome:
        query = Query(Operation.READ_OUTPUT, tenant, request_id, key_hash=key_hash)
        answer = await self._resolver.resolve_query(query)
        return answer.outcome or answer.output or PartialOutput(answer.info, 0, [])

    async def follow(self, tenant: str, request_id: str, cursor: Cursor, sink: Sink) -> Outcome:
        try:
            outcome = await self.resolve_outcome(
                Query(Operation.FOLLOW, tenant, request_id, cursor), sink, is_new_call=False
            )
            if not outcome.failure:
                _check_cursor(cursor, outcome)
        except RequestError as error:
            failure = replace(error.failure, request_id=request_id, attempt=cursor.attempt)
            raise RequestError(failure) from None
        return outcome

    async def fetch(
        self, tenant: str, request_id: str, wait_s: float | None, key_hash: str = ""
    ) -> Outcome:
        return await self.resolve_outcome(
            Query(Operation.FETCH, tenant, request_id, wait_s=wait_s, key_hash=key_hash)
        )

    async def fetch_for_submitter(self, info: RequestInfo) -> Outcome:
        query = Query(Operation.FETCH, info.tenant, info.request_id)
        try:
            return await self.resolve_outcome(query, is_new_call=False)
        except asyncio.CancelledError:
            self.report_delivery(info, Receipt())
            self._runtime.spawn_task(self._abandon_request(info))
            raise

    async def _abandon_request(self, info: RequestInfo) -> None:
        """If this fails, the owner cancels the request after `READER_TIMEOUT_S`."""
        query = Query(Operation.ABANDON, info.tenant, info.request_id)
        with contextlib.suppress(RequestError):
            await self._resolver.resolve_query(query, is_new_call=False)

    async def cancel(self, tenant: str, request_id: str, key_hash: str = "") -> Outcome:
        return await self.resolve_outcome(
            Query(Operation.CANCEL, tenant, request_id, key_hash=key_hash)
        )

    async def delete(self, tenant: str, request_id: str, key_hash: str = "") -> None:
        await self._resolver.resolve_query(
            Query(Operation.DELETE, tenant, request_id, key_hash=key_hash)
        )

    def _create_refusal(self, failure: Failure, tenant: str) -> RequestError:
        self._metrics.record_refusal(failure, tenant)
        return failures.create_client_error(failure, self._runtime.add_jitter)

    async def resolve_outcome(
        self, query: Query, sink: Sink | None = None, *, is_new_call: bool = True
    ) -> Outcome:
        answer = await self._resolver.resolve_query(query, sink, is_new_call=is_new_call)
        assert answer.outcome, f"{query.operation.name} was answered without an outcome"
        return answer.outcome


class _Handle:
    """Reads from memory for as long as this router owns the request, and by ID afterwards."""

    __slots__ = ("_request", "_service", "info", "is_repeat", "state")

    def __init__(
        self,
        service: RouterService,
        info: RequestInfo,
        state: RequestInfo | Outcome,
        request: OwnedRequest | None,
    ) -> None:
        """`request` is None for a repeat of an idempotency key."""
        self.info = info
        self.state = state
        self._service = service
        self._request = request
        self.is_repeat = request is None

    def abandon(self) -> None:
        if self._request:
            self._request.abandon()

    async def stream_events(self, cursor: Cursor, sink: Sink) -> Outcome:
        if self._request:
            try:
                return await self._request.wait_for_outcome(Stream(cursor, sink))
            except OwnershipLostError:
                self._request = None
        return await self._service.follow(self.info.tenant, self.info.request_id, cursor, sink)

    async def wait_for_outcome(self) -> Outcome:
        if self._request:
            try:
                return await self._request.wait_for_outcome(None)
            except OwnershipLostError:
                is_keyed, self._request = self._request.state.is_keyed, None
            except asyncio.CancelledError:
                self._service.report_delivery(self.info, Receipt())
                self.abandon()
                raise
            if not is_keyed:
                return await self._service.fetch_for_submitter(self.info)
        query = Query(Operation.FETCH, self.info.tenant, self.info.request_id)
        return await self._service.resolve_outcome(query, is_new_call=False)


def _is_same_body(claim: IdempotencyClaim, submission: Submission) -> bool:
    """Release 0.7.0 neither computes nor keeps `canonical_hash`."""
    first, repeat = (each.canonical_hash or each.body_hash for each in (claim, submission))
    return first == repeat or claim.body_hash == submission.body_hash


def _check_cursor(cursor: Cursor, outcome: Outcome) -> None:
    request_id, was_restarted = outcome.info.request_id, outcome.was_restarted
    if failure := find_cursor_conflict(
        cursor, request_id, outcome.attempt, was_restarted=was_restarted
    ):
        raise RequestError(failure)
