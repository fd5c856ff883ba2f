"""Takes a client's new request to its metro, and reads it from there."""

import asyncio
from collections.abc import Coroutine
from http import HTTPStatus
from typing import Any

from msgspec.structs import replace

from hearthline.journal.records import Mode, Outcome, Receipt, RequestInfo
from hearthline.protocol.errors import Failure, RequestError
from hearthline.registry.routing import Route
from hearthline.router import failures
from hearthline.router.admission.rate_limits import TenantPermit
from hearthline.router.admission.tenants import Tenants
from hearthline.router.forwarding.owner import (
    ANSWER_TIMEOUT_S,
    MAX_CALL_COUNT,
    Owner,
)
from hearthline.router.lookup.reader import RequestReader
from hearthline.router.metros.load import ForwardingThrottle, is_router_busy
from hearthline.router.metros.metros import RemoteMetros, RemoteRouter
from hearthline.router.metros.table import TableReplica
from hearthline.router.placement.demand import MAX_SEARCH_S
from hearthline.router.requests.dependencies import Dependencies
from hearthline.router.requests.interfaces import Cursor, RequestHandle, Sink, Submission
from hearthline.router.requests.outcomes import was_refused
from hearthline.router.rpc.methods import PeerReplyLostError, PeerUnavailableError
from hearthline.router.rpc.queries import Answer, Operation, Query
from hearthline.router.submission.local import LocalSubmitter
from hearthline.runtime import Runtime

_MAX_METRO_COUNT = 2
"""A request is refused once this many metros have refused it."""
_CONFIRMATION_TIMEOUT_S = 1.0
"""From a request's arrival."""
_MIN_CONFIRMATION_TIMEOUT_S = 0.5
_ROUTER_FAILURE_CODES = frozenset(
    each.code
    for each in (
        failures.DRAINING,
        failures.NOT_READY,
        failures.ROUTER_STALLED,
        failures.METRO_UNAVAILABLE,
    )
)
"""After these, another router of the same metro is tried."""
_UNREADY_CODES = frozenset(
    each.code for each in (failures.DRAINING, failures.NOT_READY, failures.JOURNAL_UNAVAILABLE)
)
"""After these, a router gets no request without an idempotency key until its next poll."""
_REFUSAL_STATUSES = (
    HTTPStatus.NOT_FOUND,
    HTTPStatus.TOO_MANY_REQUESTS,
    HTTPStatus.SERVICE_UNAVAILABLE,
)


class _MayBeRunningError(RequestError):
    """The owner got the submission, or may have, and then stopped answering."""


class Forwarder:
    def __init__(
        self,
        metro: str,
        dependencies: Dependencies,
        tenants: Tenants,
        replica: TableReplica,
        metros: RemoteMetros,
        reader: RequestReader,
        local: LocalSubmitter,
    ) -> None:
        self.owner = Owner(metro, dependencies, tenants, replica, metros, local)
        self._metro = metro
        self._runtime = dependencies.runtime
        self._admission = dependencies.admission
        self._fleet = dependencies.fleet
        self._readiness = dependencies.readiness
        self._metrics = dependencies.metrics
        self._replica = replica
        self._metros = metros
        self._reader = reader
        self._throttle = ForwardingThrottle()

    @property
    def is_active(self) -> bool:
        return self._replica.routing is not None

    @property
    def is_ready(self) -> bool:
        return self._metros.has_ready_router

    def select_turn_metro(
        self, tenant: str, model: str, parent_metro: str, *, is_keyed: bool
    ) -> str | None:
        """A keyed turn stays even if its metro lacks the model, so that a repeat finds it."""
        if not (routing := self._replica.routing):
            return self._metro
        weighted_metros = (metro for metro, weight in routing.weights.items() if weight)
        if (
            is_keyed
            or tenant in routing.tenant_metros
            or not self._lacks_model(parent_metro, model)
            or (
                self._replica.is_unused(parent_metro)
                and not any(self._can_serve(each, model) for each in weighted_metros)
            )
        ):
            return routing.rank_metros(tenant, Route(metro=parent_metro))[0]
        return None

    def _can_serve(self, metro: str, model: str) -> bool:
        if metro == self._metro:
            return bool(self._fleet.get_pool(model))
        return self._metros.select_router(metro, model, ()) is not None

    def _lacks_model(self, metro: str, model: str) -> bool:
        if metro == self._metro:
            return not self._fleet.get_pool(model)
        return self._metros.lacks_model(metro, model)

    async def submit(self, submission: Submission, permit: TenantPermit) -> RequestHandle:
        """Try the ranked metros in order. A request with an idempotency key has only its owner."""
        self._metros.used_at = self._runtime.get_time()
        if submission.idempotency_key and (repeat := await self.owner.find_own_repeat(submission)):
            return repeat
        failure: Failure | None = None
        unavailability: Failure | None = None
        busy_failure: Failure | None = None
        refusing_metros: list[str] = []
        tried: list[RemoteRouter] = []
        metro, router = self._select_target(submission, refusing_metros, tried)
        for _ in range(MAX_CALL_COUNT):
            if metro != self._metro and not router:
                failure = failure or failures.describe_unavailable_metro(metro)
                break
            if failure and router and self._would_delay_busy_reply(submission, failure, router):
                break
            try:
                if router:
                    return await self._submit_remotely(router, submission, permit)
                return await self.owner.submit_request(submission, permit)
            except RequestError as error:
                failure = error.failure
                if isinstance(error, _MayBeRunningError) and submission.idempotency_key is None:
                    unavailability = failure
                    break  # Another owner would compute it at the same time.
            if failure is failures.DRAINING and router:
                break  # This router's own refusal.
            if router and failure.code in _ROUTER_FAILURE_CODES:
                unavailability = failures.describe_unavailable_metro(metro)
            elif failure.code == failures.ROUTER_STALLED.code:
                unavailability = unavailability or failure  # It says that nothing ran.
            elif failure.status == HTTPStatus.SERVICE_UNAVAILABLE:
                unavailability = failure
            elif failure.status == HTTPStatus.TOO_MANY_REQUESTS:
                busy_failure = failure
            if not self._may_try_again(submission, failure):
                break
            if router and failure.code in _ROUTER_FAILURE_CODES:
                tried.append(router)
            elif (
                router
                and is_router_busy(failure)
                and (alternative := self._metros.select_less_busy_router(router, submission.model))
            ):
                router = alternative
                continue
            elif failure.code != failures.TABLE_CHANGED.code:
                refusing_metros.append(metro)
            previous_metro = metro
            metro, router = self._select_target(submission, refusing_metros, tried)
            if submission.history and submission.route.metro and metro != previous_metro:
                break  # Its history may need outcomes that only `previous_metro` keeps.
        assert failure
        may_be_repeat = router and submission.idempotency_key is not None
        is_limited = may_be_repeat and failure.code == failures.RATE_LIMITED.code
        if is_limited and (repeat := await self.owner.find_refused_repeat(submission)):
            return repeat
        # A busy reply promises that nothing ran, and a try that ended with 503 may have.
        if unavailability and failure.status in _REFUSAL_STATUSES:
            failure = unavailability
        elif failure.code == failures.UNSUPPORTED_CODE:
            failure = unavailability or busy_failure or failure
        raise failures.create_client_error(failure, self._runtime.add_jitter)

    def _select_target(
        self, submission: Submission, refusing_metros: list[str], tried: list[RemoteRouter]
    ) -> tuple[str, RemoteRouter | None]:
        """Return this metro, or another and one of its routers, or else no usable pair."""
        routing, tenant, model = self._replica.routing, submission.tenant, submission.model
        ranked = routing.rank_metros(tenant, submission.route) if routing else [self._metro]
        if submission.idempotency_key is not None or len(ranked) == 1:
            if refusing_metros:
                return "", None
            is_local = ranked[0] == self._metro
            return ranked[0], None if is_local else self._metros.select_router(
                ranked[0], None, tried
            )
        for metro in ranked if len(refusing_metros) < _MAX_METRO_COUNT else ():
            if metro in refusing_metros:
                continue
            if metro == self._metro:
                if not (self._readiness.is_ready and self._fleet.get_pool(model)):
                    continue
                router = None
            elif not (router := self._metros.select_router(metro, model, tried)):
                continue
            # A second hop would only delay the refusal of an overloaded fleet, and double its work.
            return (
                ("", None) if refusing_metros and self._is_busy(metro, model) else (metro, router)
            )
        if refusing_metros or tried:
            return "", None
        # No metro is known to serve the model, so the owner's refusal names the cause.
        return ranked[0], self._metros.select_router(ranked[0], None, tried)

    def _is_busy(self, metro: str, model: str) -> bool:
        if metro == self._metro:
            return model in self.owner.load_meter.compute_load(self._runtime.get_time()).busy_models
        return self._metros.is_busy(metro, model)

    def _may_try_again(self, submission: Submission, failure: Failure) -> bool:
        """A refusal is due by the first-token target, whatever the deadline."""
        # Another metro may have a home with the capability.
        if failure.status not in _REFUSAL_STATUSES and failure.code != failures.UNSUPPORTED_CODE:
            return False
        if replace(failure, retry_after_ms=None) == failures.CREATION_UNCONFIRMED:
            return False
        if (
            failure.status == HTTPStatus.TOO_MANY_REQUESTS
            and failure.code != failures.FLEET_BUSY.code
        ):
            return False
        return self._runtime.get_time() - submission.received_at < MAX_SEARCH_S

    def _would_delay_busy_reply(
        self, submission: Submission, failure: Failure, router: RemoteRouter
    ) -> bool:
        answer_at = self._runtime.get_time() + router.round_trip_s
        is_late = answer_at > submission.received_at + MAX_SEARCH_S
        return is_late and failure.status == HTTPStatus.TOO_MANY_REQUESTS

    async def _submit_remotely(
        self, router: RemoteRouter, submission: Submission, permit: TenantPermit
    ) -> RequestHandle:
        if self._readiness.is_draining and not submission.is_drain_exempt:
            raise RequestError(failures.DRAINING)
        submission = replace(submission, is_drain_exempt=False)
        get_time = self._runtime.get_time
        time_left_s = submission.received_at + ANSWER_TIMEOUT_S - get_time()
        try:
            with self._admission.hold_forwarded(
                submission.tenant, submission.byte_count, submission.policy, permit
            ):
                if self._throttle.is_throttled(router.metro, submission, get_time()):
                    raise RequestError(failures.FLEET_BUSY)
                async with asyncio.timeout(None if submission.is_flex else time_left_s):
                    response = await self._metros.submit(router, submission)
        except (PeerReplyLostError, TimeoutError):
            raise _MayBeRunningError(failures.describe_unavailable_metro(router.metro)) from None
        except PeerUnavailableError:
            raise RequestError(failures.describe_unavailable_metro(router.metro)) from None
        self._throttle.record_reply(router.metro, submission, response.failure, get_time())
        if not response.info:
            assert response.failure
            if response.failure.code in _UNREADY_CODES:
                router.is_ready = False
            raise RequestError(response.failure)
        self._metrics.forwarded.labels(router.metro).inc()
        handle = _RemoteHandle(
            self._runtime,
            self._reader,
            router.address,
            response.info,
            is_keyed=submission.idempotency_key is not None,
        )
        handle.is_repeat = response.is_repeat
        if response.has_outcome and response.info.mode is Mode.BACKGROUND:
            handle.state = await self._reader.describe(submission.tenant, response.info.request_id)
        # A keyed request needs no confirmation, and a blocking call has no acknowledgement.
        if submission.idempotency_key is None and submission.mode is not Mode.BLOCKING:
            time_left_s = submission.received_at + _CONFIRMATION_TIMEOUT_S - get_time()
            if not await handle.confirm(max(time_left_s, _MIN_CONFIRMATION_TIMEOUT_S)):
                raise _MayBeRunningError(failures.describe_unavailable_metro(router.metro))
        return handle


class _RemoteHandle:
    """Its first query confirms the ID. An owner cancels, unbilled, what nobody confirms.

    It reads from the router that accepted the request, and by ID if that one has lost it.
    """

    __slots__ = (
        "_address",
        "_is_keyed",
        "_reader",
        "_runtime",
        "info",
        "is_repeat",
        "state",
    )

    def __init__(
        self,
        runtime: Runtime,
        reader: RequestReader,
        address: str,
        info: RequestInfo,
        *,
        is_keyed: bool,
    ) -> None:
        self.info = info
        self.state: RequestInfo | Outcome = info
        self.is_repeat = False
        self._runtime = runtime
        self._reader = reader
        self._address = address
        self._is_keyed = is_keyed

    async def confirm(self, timeout_s: float) -> bool:
        """Return whether the owner has answered, after which the client may get its 200."""
        is_confirmed = False
        try:
            async with asyncio.timeout(timeout_s):
                if not await self._query_owner(Operation.DESCRIBE):
                    info = self.info
                    self.state = await self._reader.describe(info.tenant, info.request_id)
            is_confirmed = not (isinstance(self.state, Outcome) and was_refused(self.state))
        except (RequestError, TimeoutError):
            pass
        finally:
            if not is_confirmed:
                self.abandon()  # The confirmation may have arrived.
        return is_confirmed

    def abandon(self) -> None:
        self._runtime.spawn_task(self._query_owner(Operation.ABANDON))

    async def stream_events(self, cursor: Cursor, sink: Sink) -> Outcome:
        if (answer := await self._query_owner(Operation.FOLLOW, cursor, sink)) and answer.outcome:
            return answer.outcome
        return await self._reader.follow(self.info.tenant, self.info.request_id, cursor, sink)

    async def wait_for_outcome(self) -> Outcome:
        try:
            if (answer := await self._query_owner(Operation.FETCH)) and answer.outcome:
                return answer.outcome
        except asyncio.CancelledError:
            self._reader.report_delivery(self.info, Receipt())
            self.abandon()
            raise
        if not self._is_keyed:
            return await self._reader.fetch_for_submitter(self.info)
        return await self._reader.fetch(self.info.tenant, self.info.request_id, None)

    def _query_owner(
        self,
        operation: Operation,
        cursor: Cursor | None = None,
        sink: Sink | None = None,
    ) -> Coroutine[Any, Any, Answer | None]:
        query = Query(operation, self.info.tenant, self.info.request_id, cursor)
        return self._reader.query_accepting_router(self._address, query, sink)
