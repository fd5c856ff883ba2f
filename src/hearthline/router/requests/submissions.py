"""From a client's submission to an acknowledged request. A busy reply writes nothing."""

import asyncio

from hearthline.journal.records import Record, RequestInfo, Work
from hearthline.journal.requests import DuplicateKeyError, VersionedRecord
from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.request_ids import SECRET_BYTES, format_request_id
from hearthline.router import failures
from hearthline.router.admission.control import AdmissionControl
from hearthline.router.placement.demand import TARGET_FIRST_TOKEN_S, Demand
from hearthline.router.requests.context import RouterContext
from hearthline.router.requests.first_grant import (
    TOLERATED_LATENESS_S,
    FirstGrant,
    plan_first_grant,
)
from hearthline.router.requests.interfaces import Submission
from hearthline.router.requests.key_lookup import KeyLookup
from hearthline.router.requests.lifecycle import OwnedRequest
from hearthline.router.requests.ownership import OwnedRequests


class SubmissionHandler:
    def __init__(
        self,
        context: RouterContext,
        requests: OwnedRequests,
        admission: AdmissionControl,
    ) -> None:
        self._context = context
        self._requests = requests
        self._admission = admission

    async def submit(self, submission: Submission) -> RequestInfo | str:
        """Return the accepted request, or the ID of the first one with its idempotency key."""
        is_keyed = submission.idempotency_key is not None
        lookup = KeyLookup(self._context, submission) if is_keyed else None
        try:
            result: RequestInfo | Failure | str = await self._try_request(submission, lookup)
            if lookup and isinstance(result, Failure):
                result = await lookup.resolve_refusal(result)
        finally:
            if lookup:
                lookup.cancel()
        if not isinstance(result, Failure):
            return result
        self._context.metrics.refusals.labels(result.code).inc()
        raise failures.create_client_error(result, self._context.runtime.add_jitter)

    def abandon(self, request_id: str) -> None:
        request = self._requests.get_request(request_id)
        if request and not request.info.idempotency_hash:
            request.fail(failures.CLIENT_GONE)

    async def _try_request(
        self, submission: Submission, lookup: KeyLookup | None
    ) -> RequestInfo | Failure:
        try:
            grant, deadline_s = await self._place_request(submission)
            if lookup:
                lookup.cancel()  # The creation checks the key, and may find a newer claim.
            idempotency_hash = lookup.idempotency_hash if lookup else b""
            return await self._accept_request(submission, grant, deadline_s, idempotency_hash)
        except DuplicateKeyError:
            return failures.KEY_EXPIRED  # Reported only if the lookup no longer finds the key.
        except RequestError as error:
            return self._context.readiness.classify_refusal(error.failure)

    def _require_session(self) -> str:
        context = self._context
        if failure := context.readiness.find_refusal(context.runtime.get_time()):
            raise RequestError(failure)
        return context.membership.session_id or ""

    async def _place_request(self, submission: Submission) -> tuple[FirstGrant, float]:
        self._require_session()
        ticket = self._admission.admit_request(
            submission.tenant,
            submission.model,
            submission.prompt,
            submission.mode,
            submission.received_at,
            byte_count=len(submission.prompt.body),
            deadline_ms=submission.deadline_ms,
            waited_s=submission.waited_s,
            is_flex=submission.is_flex,
        )
        if isinstance(ticket, Failure):
            raise RequestError(ticket)
        demand = ticket.demand
        self._admission.request_count = len(self._requests)
        if not (grant := await self._find_timely_offer(demand, demand.backlog_wait_s)):
            raise RequestError(failures.FLEET_BUSY)
        return grant, demand.deadline_at - demand.started_at

    async def _find_timely_offer(self, demand: Demand, waited_s: float) -> FirstGrant | None:
        """Search, and drop an offer that a stall of the router has made too late."""
        is_placed = None
        try:
            offer = await self._context.placer.find_offer(demand)
            if offer or self._context.readiness.is_discovery_complete:
                is_placed = bool(offer)
        finally:
            self._admission.record_placement(
                demand, self._context.runtime.get_time(), is_placed=is_placed
            )
        if not self._context.placer.sheds_load:
            return FirstGrant(offer) if offer else None
        now = self._context.runtime.get_time()
        due_at = max(demand.deadline_at, demand.started_at + TARGET_FIRST_TOKEN_S)
        if offer:
            due_at = demand.deadline_at
            grant = plan_first_grant(offer, due_at, waited_s, now)
            if now <= grant.send_by:
                return grant
            offer.release()
        if now > due_at + TOLERATED_LATENESS_S - waited_s:
            raise RequestError(failures.ROUTER_STALLED)
        return None

    async def _accept_request(
        self, submission: Submission, grant: FirstGrant, deadline_s: float, idempotency_hash: bytes
    ) -> RequestInfo:
        context, runtime = self._context, self._context.runtime
        try:
            record = Record(self._require_session(), 1, grant.offer.gpu.node.node_id)
        except RequestError:
            grant.offer.release()
            raise
        created_at, secret = runtime.get_wall_time(), runtime.generate_secret(SECRET_BYTES)
        request_id = format_request_id(context.metro, created_at, secret, submission.tenant)
        info = RequestInfo(
            request_id,
            submission.tenant,
            submission.model,
            created_at,
            round(1000 * deadline_s),
            submission.mode,
            submission.include_usage,
            submission.api_context,
            idempotency_hash,
        )
        work = Work(info, submission.prompt)
        request = OwnedRequest(context, work, VersionedRecord(request_id, record, 0))
        committed: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._requests.start_request(request, request.run_new(submission, grant, committed))
        try:
            await committed
        except asyncio.CancelledError:
            self.abandon(request_id)
            raise
        finally:
            del committed  # Its exception's traceback holds this frame, and with it the prompt.
        context.metrics.accepted.inc()
        context.hedge_budget.record_acceptance()
        return info
