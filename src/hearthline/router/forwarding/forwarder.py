"""Takes a client's new request to a metro that accepts it."""

from collections.abc import Callable, Collection, Sequence

from msgspec.structs import replace

from hearthline.journal.records import Mode
from hearthline.protocol.errors import RequestError
from hearthline.protocol.parameters import TARGET_FIRST_TOKEN_S
from hearthline.protocol.request_ids import parse_metro
from hearthline.registry.routing import Routing
from hearthline.router import failures
from hearthline.router.forwarding.owner import Owner, is_submission_overdue
from hearthline.router.forwarding.remote import ForwardedCall, RemoteHandle
from hearthline.router.forwarding.shared_openings import SharedOpenings
from hearthline.router.forwarding.targets import (
    Refusal,
    Target,
    decide_next_target,
    list_gpu_limits,
    select_failure,
)
from hearthline.router.lookup.reader import RequestReader
from hearthline.router.metros.calls import GpuLimits
from hearthline.router.metros.load import ForwardingThrottle
from hearthline.router.metros.metros import RemoteMetros, RemoteRouter
from hearthline.router.requests.dependencies import Dependencies
from hearthline.router.requests.interfaces import RequestHandle, Submission, get_info
from hearthline.router.rpc.methods import PeerReplyLostError, PeerUnavailableError

_ANSWER_TIMEOUT_S = TARGET_FIRST_TOKEN_S - 0.01
"""The time from an interactive request's arrival until another metro must have answered it."""
_MIN_LINK_BYTES_PER_S = 50_000
"""What a long link with some loss still carries."""
_CONFIRMATION_TIMEOUT_S = 1.0
"""The timeout of a confirmation, from the request's arrival."""
_MIN_CONFIRMATION_TIMEOUT_S = 0.5
_UNREADY_CODES = frozenset(
    each.code for each in (failures.DRAINING, failures.NOT_READY, failures.JOURNAL_UNAVAILABLE)
)
"""The refusals after which a router that reports itself unready is avoided until its next poll."""


class _MayBeRunningError(RequestError):
    """The owner got the submission, or may have, and then stopped answering."""


def _compute_answer_timeout_s(submission: Submission) -> float:
    """Allow for a large prompt's transfer, as far as its client's deadline does."""
    deadline_s = (submission.deadline_ms or 0) / 1000
    transfer_s = submission.byte_count / _MIN_LINK_BYTES_PER_S
    return max(_ANSWER_TIMEOUT_S, min(deadline_s, transfer_s))


class Forwarder:
    """Tries a submission at the targets that `decide_next_target` names. It is its `FleetView`."""

    def __init__(
        self,
        metro: str,
        dependencies: Dependencies,
        get_routing: Callable[[], Routing | None],
        metros: RemoteMetros,
        reader: RequestReader,
        owner: Owner,
    ) -> None:
        self.select_less_busy_router = metros.select_less_busy_router
        self._metro = metro
        self._runtime = dependencies.runtime
        self._admission = dependencies.admission
        self._fleet = dependencies.fleet
        self._readiness = dependencies.readiness
        self._metrics = dependencies.metrics
        self._get_routing = get_routing
        self._metros = metros
        self._reader = reader
        self._owner = owner
        self._throttle = ForwardingThrottle()
        self._openings = SharedOpenings(dependencies.runtime)

    @property
    def is_active(self) -> bool:
        return self._get_routing() is not None

    @property
    def is_ready(self) -> bool:
        return self._metros.has_ready_router

    async def submit(self, submission: Submission) -> RequestHandle:
        get_time, routing = self._runtime.get_time, self._get_routing()
        self._metros.used_at = get_time()
        route = self._openings.select_route(submission.route, submission.idempotency_key)
        metros = routing.rank_metros(submission.tenant, route) if routing else [self._metro]
        if submission.is_retry and submission.idempotency_key is not None:
            submission = replace(submission, may_have_started=True)
        refusals: list[Refusal] = []
        loop_lag, received_at = self._fleet.loop_lag, submission.received_at
        backlog_wait_s = min(submission.waited_s, loop_lag.get_backlog_age_s(received_at))
        is_overdue = is_submission_overdue(
            submission, max(backlog_wait_s, loop_lag.get_stall_s(received_at))
        )
        while target := decide_next_target(submission, metros, refusals, self, get_time()):
            if target.router and is_overdue:
                refusals.append(Refusal(Target(self._metro), failures.ROUTER_STALLED))
                break
            has_alternative = not refusals and self._has_alternative(submission, metros, target)
            try:
                if target.router:
                    return await self._submit_remotely(
                        target.router, submission, backlog_wait_s, has_alternative
                    )
                if has_alternative:
                    self._owner.check_journal_progress()
                return await self._owner.submit_request(submission)
            except RequestError as error:
                is_reply_lost = isinstance(error, _MayBeRunningError)
                refusals.append(Refusal(target, error.failure, is_reply_lost))
                is_unavailable = error.failure.code == failures.JOURNAL_UNAVAILABLE.code
                if submission.idempotency_key is not None and (is_reply_lost or is_unavailable):
                    submission = replace(submission, may_have_started=True)
        failure = select_failure(metros, refusals)
        raise failures.create_client_error(failure, self._runtime.add_jitter)

    def select_target(
        self,
        metro: str,
        model: str | None,
        excluded: Collection[RemoteRouter | None],
        prompt_tokens: int = 0,
    ) -> Target | None:
        if metro != self._metro:
            router = self._metros.select_router(metro, model, excluded, prompt_tokens)
            return Target(metro, router) if router else None
        can_serve = model is None or (self._readiness.is_ready and self._fleet.get_pool(model))
        return Target(metro) if can_serve else None

    def is_busy(self, metro: str, model: str) -> bool:
        if metro != self._metro:
            return self._metros.is_busy(metro, model)
        return model in self._owner.load_meter.compute_load(self._runtime.get_time()).busy_models

    def select_turn_metro(self, tenant: str, model: str, parent_metro: str) -> str | None:
        """Return the metro of a conversation's next turn, or None for any.

        A turn leaves its parent's metro if that lacks the model or has been drained.
        """
        if not (routing := self._get_routing()):
            return self._metro
        weighted_metros = (metro for metro, weight in routing.weights.items() if weight)
        if tenant in routing.tenant_metros:
            return routing.tenant_metros[tenant]
        if self._metros.is_unused(parent_metro):
            has_other = any(self.select_target(each, model, ()) for each in weighted_metros)
            return None if has_other else parent_metro
        return None if self.lacks_model(parent_metro, model) else parent_metro

    def lacks_model(self, metro: str, model: str) -> bool:
        if metro == self._metro:
            return not self._fleet.get_pool(model)
        return self._metros.lacks_model(metro, model)

    def list_gpu_limits(self, metro: str, model: str) -> list[GpuLimits]:
        if metro == self._metro:
            return list_gpu_limits(self._fleet.get_pool(model))
        return self._metros.list_gpu_limits(metro, model)

    def _has_alternative(
        self, submission: Submission, metros: Sequence[str], target: Target
    ) -> bool:
        """Return whether the metro that follows `target` would probably accept `submission`."""
        model, metro = submission.model, next((m for m in metros if m != target.metro), None)
        if not metro or submission.is_flex:
            return False
        if metro != self._metro:
            return self._metros.has_capacity(metro, model)
        return bool(self.select_target(metro, model, ())) and not self.is_busy(metro, model)

    async def _submit_remotely(
        self,
        router: RemoteRouter,
        submission: Submission,
        backlog_wait_s: float,
        has_alternative: bool,
    ) -> RequestHandle:
        """`backlog_wait_s` counts against the deadline, because the owner cannot see this stall."""
        if self._readiness.is_draining and not submission.is_drain_exempt:
            raise RequestError(failures.DRAINING)
        forwarded = replace(
            submission,
            is_drain_exempt=False,
            received_at=submission.received_at - backlog_wait_s,
            waited_s=submission.waited_s - backlog_wait_s,
        )
        get_time = self._runtime.get_time
        time_left_s = submission.received_at + _compute_answer_timeout_s(submission) - get_time()
        call = ForwardedCall(self._runtime, self._metros, router, has_alternative)
        unavailability = failures.describe_unavailable_metro(router.metro)
        try:
            with self._admission.hold_forwarded(
                submission.tenant, submission.byte_count, submission.policy
            ):
                if self._throttle.is_throttled(router.metro, submission, get_time()):
                    raise RequestError(failures.FLEET_BUSY)
                answer = await call.submit(forwarded, None if submission.is_flex else time_left_s)
        except (PeerReplyLostError, TimeoutError):
            raise _MayBeRunningError(unavailability) from None
        except PeerUnavailableError:
            raise RequestError(unavailability) from None
        self._throttle.record_reply(router.metro, submission, answer.failure, get_time())
        if not answer.info:
            assert answer.failure
            if answer.failure.code in _UNREADY_CODES and not answer.report.is_ready:
                router.is_ready = False
            raise RequestError(answer.failure)
        self._metrics.forwarded.labels(router.metro).inc()
        info, key = answer.info, submission.key
        handle = RemoteHandle(self._runtime, self._reader, call, info, answer.is_repeat, key)
        is_redacted = parse_metro(info.request_id) != router.metro
        if is_redacted or (answer.has_outcome and info.mode is Mode.BACKGROUND):
            handle.state = await self._reader.describe(info.tenant, info.request_id, key=key)
            handle.info = get_info(handle.state)
        # A keyed request needs no confirmation, and a blocking call has no acknowledgement.
        if submission.idempotency_key is None and submission.mode is not Mode.BLOCKING:
            time_left_s = submission.received_at + _CONFIRMATION_TIMEOUT_S - get_time()
            if not await handle.confirm(max(time_left_s, _MIN_CONFIRMATION_TIMEOUT_S)):
                raise _MayBeRunningError(unavailability)
        return handle
