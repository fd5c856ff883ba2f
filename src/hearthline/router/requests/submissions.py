"""From a client's submission to an acknowledged request. A busy reply writes nothing."""

import asyncio
from collections.abc import Mapping

from hearthline.journal.commit_queue import TRANSACTION_TIMEOUT_S
from hearthline.journal.records import Mode, Record, RequestInfo, Work
from hearthline.journal.requests import DuplicateKeyError, VersionedRecord
from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.messages import Priority
from hearthline.protocol.request_ids import SECRET_BYTES, format_request_id
from hearthline.router import failures
from hearthline.router.admission.overload import Admission, Load, OverloadControl, measure_occupancy
from hearthline.router.admission.tenants import Tenants
from hearthline.router.fleet.link_health import GRAY_RTT_S
from hearthline.router.fleet.pools import Pool
from hearthline.router.placement.demand import TARGET_FIRST_TOKEN_S, Demand, compute_deadline_s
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

MAX_REQUEST_COUNT = 20_000
"""Limit on the requests that one router owns or is placing."""

_CERTAIN_OVERFLOW_RATIO = 2
"""A prompt estimated at this many contexts is refused at once. Below it, an engine decides."""
_BURST_SEARCH_SHARE = 0.25
"""Searches for each running request above which a burst is arriving. A steady load has 0.02."""
_MAX_LOAD_REFUSAL_S = 0.5
"""A search that fails later than this has waited for slow links, which shedding cannot help."""


class SubmissionHandler:
    def __init__(
        self,
        context: RouterContext,
        requests: OwnedRequests,
        tenants: Tenants,
        overload_by_model: Mapping[str, OverloadControl],
    ) -> None:
        self._context = context
        self._requests = requests
        self._tenants = tenants
        self._overload_by_model = overload_by_model
        self._placing_count = 0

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
            is_busy = error.failure is failures.FLEET_BUSY
            return self._classify_missing_offer() if is_busy else error.failure

    def _classify_missing_offer(self) -> Failure:
        """Busy means load. If the cause may be this router, its client should try another."""
        if self._context.is_draining:
            return failures.DRAINING
        return failures.FLEET_BUSY if self._context.knows_fleet else failures.NOT_READY

    def _require_session(self) -> str:
        """Return the session that would own a new request, or raise why there can be none."""
        context = self._context
        if context.is_draining:
            raise RequestError(failures.DRAINING)
        if not context.membership.session_id or not context.membership.is_journal_available:
            raise RequestError(failures.JOURNAL_UNAVAILABLE)
        if context.commit_lag.get_lag_s(context.runtime.get_time()) > TRANSACTION_TIMEOUT_S:
            raise RequestError(failures.JOURNAL_UNAVAILABLE)
        if context.is_starting:
            raise RequestError(failures.NOT_READY)
        if not context.has_journal_space:
            raise RequestError(failures.JOURNAL_FULL)
        return context.membership.session_id

    def _find_pool(self, submission: Submission) -> Pool:
        fleet = self._context.fleet
        pool = fleet.get_pool(submission.model)
        if not pool:
            models = fleet.list_models()
            if models and submission.model not in models and self._context.knows_fleet:
                raise RequestError(failures.describe_unknown_model(submission.model, models))
            raise RequestError(failures.FLEET_BUSY)
        token_count = submission.prompt.token_count
        if token_count > _CERTAIN_OVERFLOW_RATIO * pool.max_context_tokens:
            message = (
                f"The prompt has about {token_count} tokens, and the largest context is "
                f"{pool.max_context_tokens}."
            )
            raise RequestError(failures.describe_context_overflow(message))
        return pool

    def _admit_request(self, submission: Submission, pool: Pool) -> Admission:
        context, tenant = self._context, submission.tenant
        now = context.runtime.get_time()
        if not self._tenants.take_rate_token(tenant, len(context.membership.members), now):
            raise RequestError(failures.RATE_LIMITED)
        request_count = len(self._requests) + self._placing_count
        if request_count >= MAX_REQUEST_COUNT:
            raise RequestError(failures.FLEET_BUSY)
        if not context.placer.sheds_load:
            return Admission.FULL_SEARCH
        overload = self._overload_by_model[submission.model]
        if now >= overload.update_at:
            overload.update_load(self._measure_load(pool, request_count), now)
        weight = self._tenants.get_weight(tenant)
        admission = overload.admit_request(tenant, weight, request_count, now)
        if admission is Admission.REFUSED:
            raise RequestError(failures.FLEET_BUSY)
        return admission

    def _measure_load(self, pool: Pool, request_count: int) -> Load:
        loop_lag, commit_lag = self._context.loop_lag, self._context.commit_lag
        shed_share = max(
            loop_lag.compute_shed_share(request_count),
            commit_lag.update_shed_share(self._context.runtime.get_time()),
        )
        return Load(
            *measure_occupancy(pool),
            request_count,
            shed_share,
            loop_lag.mean_lag_s,
            len(pool.neighbours.gpus) / max(1, len(pool.primary.gpus)),
            pool.typical_rtt_s,
        )

    async def _place_request(self, submission: Submission) -> tuple[FirstGrant, float]:
        context = self._context
        self._require_session()
        pool = self._find_pool(submission)
        default_s = compute_deadline_s(pool, submission.prompt.token_count, submission.mode)
        deadline_s = submission.deadline_ms / 1000 if submission.deadline_ms else default_s
        # A pipelined request also waits in its socket, for the previous response.
        backlog_age_s = context.loop_lag.get_backlog_age_s(submission.received_at)
        waited_s = min(submission.waited_s, backlog_age_s)
        # Its TLS handshake may have waited for all of a stall, unseen by `waited_s`.
        stall_s = context.loop_lag.get_stall_s(submission.received_at)
        if max(waited_s, stall_s) > max(deadline_s, TARGET_FIRST_TOKEN_S):
            raise RequestError(failures.ROUTER_STALLED)
        admission = self._admit_request(submission, pool)
        demand = Demand(
            submission.tenant,
            submission.model,
            submission.prompt,
            submission.received_at,
            submission.received_at + deadline_s,
            Priority.NEW,
            is_interactive=submission.mode is Mode.STREAMING,
            is_above_share=admission is Admission.SHORT_SEARCH,
            expects_room=admission is Admission.LONG_SEARCH,
            is_deadline_default=not submission.deadline_ms,
            waited_s=submission.waited_s,
            is_in_burst=self._detect_burst(pool),
        )
        grant = await self._find_timely_offer(demand, waited_s)
        # Tight deadlines, missing links and slow links are not the fleet's load.
        is_timely = context.runtime.get_time() - submission.received_at < _MAX_LOAD_REFUSAL_S
        if grant or (deadline_s >= default_s and context.knows_fleet and is_timely):
            overload = self._overload_by_model[submission.model]
            overload.record_placement(submission.tenant, is_placed=bool(grant))
        if not grant:
            raise RequestError(failures.FLEET_BUSY)
        return grant, demand.deadline_at - demand.started_at

    def _detect_burst(self, pool: Pool) -> bool:
        """On gray links, searches overlap without any burst."""
        has_many_searches = self._placing_count > _BURST_SEARCH_SHARE * len(self._requests)
        return has_many_searches and pool.typical_rtt_s <= GRAY_RTT_S

    async def _find_timely_offer(self, demand: Demand, waited_s: float) -> FirstGrant | None:
        """Search, and drop an offer that a stall of the router has made too late."""
        self._placing_count += 1
        try:
            offer = await self._context.placer.find_offer(demand)
        finally:
            self._placing_count -= 1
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
