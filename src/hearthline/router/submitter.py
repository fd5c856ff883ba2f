"""The path of a client's new request through a router. Each step calls only later ones.

| Step                                      | Class              |
|-------------------------------------------|--------------------|
| Refuse it from its headers, if possible   | `Submitter`        |
| Reserve its share of its tenant's limits  | `TenantLimits`     |
| Choose its metro, and forward it there    | `Forwarder`        |
| Find an earlier request with the same key | `Repeats`          |
| Admit it, and wait for its commit         | `LocalSubmitter`   |
| Search, grant and commit                  | `OwnedRequest`     |
"""

from http import HTTPStatus

from msgspec.structs import replace

from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.parameters import TARGET_FIRST_TOKEN_S
from hearthline.router import failures
from hearthline.router.forwarding.forwarder import Forwarder
from hearthline.router.limits.tenant_limits import TenantLimits
from hearthline.router.requests.dependencies import Dependencies
from hearthline.router.requests.interfaces import RequestHandle, Submission
from hearthline.router.submission.local import LocalSubmitter

_SLOW_READ_S = 0.4
"""After shorter reads, a request can still be placed or refused within the target."""


class Submitter:
    """Takes the submissions of this router's own clients, and counts their refusals."""

    def __init__(
        self,
        dependencies: Dependencies,
        limits: TenantLimits,
        forwarder: Forwarder,
        local: LocalSubmitter,
    ) -> None:
        self._get_time = dependencies.runtime.get_time
        self._add_jitter = dependencies.runtime.add_jitter
        self._batcher = dependencies.runtime.batcher
        self._admission = dependencies.admission
        self._readiness = dependencies.readiness
        self._loop_lag = dependencies.fleet.loop_lag
        self._metrics = dependencies.metrics
        self._limits = limits
        self._forwarder = forwarder
        self._local = local

    def check_headers(
        self, tenant: str, byte_count: int, *, is_retry: bool = False, is_keyed: bool = False
    ) -> Failure | None:
        """Return the refusal of a submission whose body need not be read, if there is one."""
        now = self._get_time()
        failure = self._limits.check_headers(tenant, now) or self._admission.check_headers(
            tenant,
            byte_count,
            now,
            is_retry=is_retry,
            may_forward=self._forwarder.is_active,
            outage=self._readiness.find_refusal(now),
        )
        if not failure:
            return None
        budget = self._local.repeats.lookup_budget
        if is_keyed and budget.take_reading_budget(tenant, byte_count, is_retry=is_retry):
            return None  # It may repeat an accepted request, which only its body can show.
        self._metrics.record_refusal(failure, tenant)
        self._metrics.record_reply(failure)
        return failure

    def count_refusal(self, failure: Failure) -> None:
        """Add a refusal that the API itself decided to the metrics."""
        self._metrics.record_refusal(failure)
        self._metrics.record_reply(failure)

    async def submit(self, submission: Submission) -> RequestHandle:
        """Return a handle of the acknowledged request, or of the one that it repeats."""
        self._readiness.submitted_at = submission.received_at
        await self._batcher.end_step()
        if (age_s := self._get_time() - submission.received_at) > _SLOW_READ_S:
            submission = self._exclude_reads(submission, age_s)
        submit = self._forwarder.submit if self._forwarder.is_active else self._local.submit
        try:
            if not self._limits.is_limited(submission.tenant):
                return await submit(submission)
            return await self._limits.submit(submission, submit)
        except RequestError as error:
            if not self._is_late_key_refusal(submission, error.failure):
                self._metrics.record_reply(error.failure)
                raise
        self._metrics.record_reply(failures.REPEAT_OVERDUE)
        raise failures.create_client_error(failures.REPEAT_OVERDUE, self._add_jitter)

    def _exclude_reads(self, submission: Submission, age_s: float) -> Submission:
        """Give a search its time after slow reads of earlier turns, if the deadline allows that."""
        received_at, deadline_ms = submission.received_at, submission.deadline_ms
        has_time = submission.get_deadline_s() > age_s + TARGET_FIRST_TOKEN_S
        has_stalled = self._loop_lag.has_stalled_since(received_at, received_at + age_s)
        if submission.is_flex or has_stalled or not has_time:
            return submission
        read_ms = round(1000 * (age_s - _SLOW_READ_S / 2))
        return replace(
            submission,
            received_at=received_at + read_ms / 1000,
            deadline_ms=deadline_ms and deadline_ms - read_ms,
            history_ms=submission.history_ms + read_ms,
        )

    def _is_late_key_refusal(self, submission: Submission, failure: Failure) -> bool:
        """Return whether a slow lookup of the idempotency key has made the refusal `failure` late.

        A repeat reads its key's earlier request before its own admission, with no time limit. If
        those reads have used up the time for a refusal, they are its cause.
        """
        now, received_at = self._get_time(), submission.received_at
        if submission.idempotency_key is None or now <= received_at + TARGET_FIRST_TOKEN_S:
            return False
        if failure.code == failures.ROUTER_STALLED.code:
            return not self._loop_lag.has_stalled_since(received_at, now)
        return failure.status == HTTPStatus.TOO_MANY_REQUESTS
