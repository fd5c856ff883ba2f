"""The requests that this router owns or is placing."""

import functools
import math
from collections.abc import Callable

from hearthline.journal.records import LARGE_WORK_BYTES, Record, RequestInfo, Work
from hearthline.journal.requests import VersionedRecord
from hearthline.protocol.errors import Failure
from hearthline.protocol.parameters import TARGET_FIRST_TOKEN_S
from hearthline.protocol.request_ids import SECRET_BYTES, format_request_id
from hearthline.registry.state import KEY_ID_LENGTH
from hearthline.router import failures
from hearthline.router.placement.demand import get_deadline_rtt_s
from hearthline.router.policy import CommitOrder, RequestPolicy, get_policy
from hearthline.router.requests import events
from hearthline.router.requests.dependencies import Dependencies
from hearthline.router.requests.driver import OwnedRequest
from hearthline.router.requests.interfaces import Submission
from hearthline.router.requests.journal_effects import KeyedCreation
from hearthline.router.requests.state import REQUEST_TIMEOUT_S, RequestState

_MAX_CLOCK_DIFFERENCE_S = 5.0


class RequestTable:
    """Creates an `OwnedRequest` for each admitted or adopted request, and ticks them."""

    def __init__(self, metro: str, dependencies: Dependencies) -> None:
        self.by_id: dict[str, OwnedRequest] = {}
        """The requests by ID. Each `OwnedRequest` adds and removes itself."""
        self.repeat_election: Callable[[OwnedRequest], bool] = lambda _: False
        """Takes each adopted request, and returns whether that will get `ElectionRepeated`."""
        self._metro = metro
        self._dependencies = dependencies

    def __len__(self) -> int:
        return len(self.by_id)

    def count_streams(self) -> int:
        return sum(len(request.readers.streams) for request in self.by_id.values())

    def has_clients(self) -> bool:
        """Return whether any client waits for one of the requests, or may return for its output."""
        return any(
            request.readers.waiters
            or request.is_submitter_expected
            or request.has_only_output
            or not request.state.is_answered
            for request in self.by_id.values()
        )

    def submit_request(
        self,
        submission: Submission,
        creation: KeyedCreation | None,
    ) -> OwnedRequest | Failure:
        """Start a request, unless admission refuses it. A refusal writes nothing."""
        dependencies, tenant = self._dependencies, submission.tenant
        runtime, admission = dependencies.runtime, dependencies.admission
        now = runtime.get_time()
        if dependencies.readiness.is_draining and not submission.is_drain_exempt:
            return failures.DRAINING
        if failure := dependencies.readiness.find_refusal(now):
            return failure
        if not dependencies.journal.space.has_space(tenant):
            return failures.JOURNAL_FULL
        if dependencies.blame.is_tenant_blocked(tenant, now):
            return failures.CRASH_LIMIT_EXCEEDED
        policy, byte_count = submission.policy, submission.byte_count
        permit = admission.admit_request(
            tenant,
            submission.model,
            submission.prompt,
            policy,
            submission.received_at,
            byte_count=byte_count,
            deadline_ms=submission.deadline_ms,
            waited_s=submission.waited_s,
            is_retry=submission.is_retry,
        )
        if isinstance(permit, Failure):
            return permit
        permit.demand.reply_delay_s = submission.reply_delay_s
        permit.demand.history_ms = submission.history_ms
        created_at, secret = runtime.get_wall_time(), runtime.generate_secret(SECRET_BYTES)
        key_hash = dependencies.tenants.get_billed_hash(submission.key, submission.batch_id)
        info = RequestInfo(
            format_request_id(self._metro, created_at, secret, tenant),
            tenant,
            submission.model,
            created_at,
            round(1000 * (permit.demand.deadline_at - permit.demand.started_at))
            + submission.history_ms,
            submission.mode,
            submission.include_usage,
            submission.api_context,
            creation.key_hash if creation else b"",
            body_hash=creation.body_hash if creation else b"",
            key_retention_s=creation.retention_s if creation else 0.0,
            created_journal_s=self._dependencies.journal.state.time_s,
            key_id=key_hash[:KEY_ID_LENGTH],
            is_flex=submission.is_flex,
            is_stored=submission.is_stored,
            is_streamed_background=submission.is_streamed_background,
            rates=submission.rates
            or dependencies.catalogue.get_rates(submission.model, submission.is_flex),
            project_id=dependencies.tenants.get_project_id(key_hash),
            batch_id=submission.batch_id,
            reserved_tokens=submission.reserved_tokens,
            is_turn=submission.names_conversation and not submission.prompt.features.is_prewarm,
        )
        record = Record(
            dependencies.membership.session_id or "",
            1,
            None,
            started_count=0,
            large_work_bytes=byte_count if byte_count > LARGE_WORK_BYTES else 0,
            is_held=submission.is_held or submission.names_conversation,
            reservation=submission.reservation,
        )
        state = RequestState(
            record,
            0,
            self._compute_expiry(info, policy),
            policy,
            submission.received_at,
            needs_confirmation=submission.needs_confirmation,
            is_grant_held=bool(creation) and submission.may_have_started,
            is_turn=info.is_turn,
        )
        if submission.is_retry:  # Its first attempt may still be committing.
            state.may_grant_early = False
        pool = dependencies.fleet.get_pool(submission.model)
        if pool and not (submission.deadline_ms or policy.is_flex):
            permit.demand.deadline_rtt_s = get_deadline_rtt_s(pool)
        required, may_spill = submission.prompt.features.capabilities, permit.demand.may_spill
        context_tokens = pool.get_max_context_tokens(required, may_spill) if pool else 0
        path = dependencies.recounter.get_tokenizer_path(submission.model) or ""
        work = Work(info, submission.prompt, submission.conversation_state, context_tokens, path)
        request = OwnedRequest(dependencies, self.by_id, work, state, permit, creation)
        if policy.commit_order is CommitOrder.BEFORE_SEARCH:
            permit.wait_for_commit_turn(lambda: self._start_queued_request(request))
            return request
        if creation:
            creation.start_check(functools.partial(self._report_key, request))
        request.start()
        return request

    def adopt_request(self, work: Work, current: VersionedRecord) -> None:
        """Continue a claimed request, with its running attempt if the node still has it."""
        dependencies, info = self._dependencies, work.info
        if earlier := self.by_id.get(info.request_id):
            if earlier.state.revision >= current.revision:
                return
            earlier.handle_event(events.OwnershipLost())
        started_at, deadline_at = dependencies.runtime.get_time(), math.inf
        policy = get_policy(info, is_keyed=bool(info.idempotency_hash))
        if policy.is_flex:
            started_at -= self._estimate_age_s(info)
            deadline_at = started_at + info.deadline_ms / 1000
        permit = dependencies.admission.adopt_request(
            info.tenant,
            info.model,
            work.prompt,
            policy,
            started_at,
            deadline_at=deadline_at,
            byte_count=len(work.prompt.body) + len(info.api_context) + len(work.conversation_state),
        )
        expires_at_journal_s = self._compute_expiry(info, policy)
        state = RequestState(
            current.record, current.revision, expires_at_journal_s, policy, is_turn=info.is_turn
        )
        request = OwnedRequest(dependencies, self.by_id, work, state, permit)
        request.resume(current, has_election=self.repeat_election(request))

    def release_all_requests(self) -> None:
        """Give up the ownership of every request. Call this when the session has ended."""
        for request in list(self.by_id.values()):
            request.handle_event(events.OwnershipLost())

    def handle_tick(self, now: float) -> None:
        journal_time_s = self._dependencies.journal.state.time_s
        with_reader = events.Tick(journal_time_s, may_have_reader=True)
        is_isolated = not self._dependencies.membership.is_session_certain
        without_reader = events.Tick(journal_time_s, may_have_reader=is_isolated)
        for request in list(self.by_id.values()):
            if now >= request.context.tick_at:
                request.handle_tick(now, with_reader if request.readers.waiters else without_reader)

    def _report_key(self, request: OwnedRequest, is_probably_new: bool) -> None:
        """Tell `request` whether its grant may precede its commit.

        That is unsafe while the journal lags, which causes retries that not every client marks.
        """
        lag_s = self._dependencies.commit_lag.get_lag_s(self._dependencies.runtime.get_time())
        may_be_repeat = not is_probably_new or lag_s >= TARGET_FIRST_TOKEN_S
        request.handle_event(events.KeyChecked(may_grant_early=not may_be_repeat))

    def _estimate_age_s(self, info: RequestInfo) -> float:
        """Return the request's age by wall time, if journal time agrees.

        Wall time is precise enough to order requests.
        """
        if info.created_journal_s is None:
            return 0.0
        journal_age_s = self._dependencies.journal.state.time_s - info.created_journal_s
        wall_age_s = self._dependencies.runtime.get_wall_time() - info.created_at
        is_plausible = abs(wall_age_s - journal_age_s) < _MAX_CLOCK_DIFFERENCE_S
        return max(0.0, wall_age_s if is_plausible else journal_age_s)

    def _start_queued_request(self, request: OwnedRequest) -> None:
        """Start a request whose commit turn has come, unless its tenant's share is now full."""
        if self._dependencies.journal.space.has_space(request.info.tenant):
            request.start()
        else:
            request.handle_event(events.Failed(failures.JOURNAL_FULL))

    def _compute_expiry(self, info: RequestInfo, policy: RequestPolicy) -> float:
        """Return the journal time at which the request times out."""
        if (created_s := info.created_journal_s) is None:
            created_s = self._dependencies.journal.state.time_s
        return created_s + REQUEST_TIMEOUT_S + (info.deadline_ms / 1000 if policy.is_flex else 0.0)
