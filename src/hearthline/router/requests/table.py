"""The requests that this router owns or is placing."""

import math
from collections.abc import Sequence

from hearthline.journal.records import LARGE_WORK_BYTES, Mode, Record, RequestInfo, Work
from hearthline.journal.requests import VersionedRecord
from hearthline.protocol.errors import Failure
from hearthline.protocol.request_ids import SECRET_BYTES, format_request_id
from hearthline.registry.changes import KEY_ID_LENGTH
from hearthline.router import failures
from hearthline.router.requests import events
from hearthline.router.requests.dependencies import Dependencies
from hearthline.router.requests.driver import OwnedRequest
from hearthline.router.requests.interfaces import Submission
from hearthline.router.requests.state import REQUEST_TIMEOUT_S, RequestState

_MAX_CLOCK_DIFFERENCE_S = 5.0


class RequestTable:
    def __init__(self, metro: str, dependencies: Dependencies) -> None:
        self.by_id: dict[str, OwnedRequest] = {}
        """Each request adds and removes itself."""
        self._metro = metro
        self._dependencies = dependencies

    def __len__(self) -> int:
        return len(self.by_id)

    def count_streams(self) -> int:
        return sum(len(request.readers.streams) for request in self.by_id.values())

    def has_clients(self) -> bool:
        """Return whether any client waits for one of the requests."""
        return any(
            request.readers.waiters
            or request.is_submitter_expected
            or not request.state.is_answered
            for request in self.by_id.values()
        )

    def submit_request(
        self,
        submission: Submission,
        idempotency_hash: bytes,
        conditions: Sequence[tuple[bytes, int]] = (),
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
        history = submission.history
        byte_count = len(submission.prompt.body) + len(submission.api_context) + len(history)
        ticket = admission.admit_request(
            tenant,
            submission.model,
            submission.prompt,
            submission.mode,
            submission.received_at,
            byte_count=byte_count,
            deadline_ms=submission.deadline_ms,
            waited_s=submission.waited_s,
            is_rate_counted=submission.is_rate_counted,
            is_retry=submission.is_retry,
            is_flex=submission.is_flex,
        )
        if isinstance(ticket, Failure):
            return ticket
        ticket.demand.reply_delay_s = submission.reply_delay_s
        created_at, secret = runtime.get_wall_time(), runtime.generate_secret(SECRET_BYTES)
        info = RequestInfo(
            format_request_id(self._metro, created_at, secret, tenant),
            tenant,
            submission.model,
            created_at,
            round(1000 * (ticket.demand.deadline_at - ticket.demand.started_at)),
            submission.mode,
            submission.include_usage,
            submission.api_context,
            idempotency_hash,
            created_journal_s=self._dependencies.journal.state.time_s,
            key_id=submission.key_hash[:KEY_ID_LENGTH],
            is_flex=submission.is_flex,
            is_stored=submission.is_stored,
            is_streamed_background=submission.is_streamed_background,
        )
        record = Record(
            dependencies.membership.session_id or "",
            1,
            None,
            started_count=0,
            large_work_bytes=byte_count if byte_count > LARGE_WORK_BYTES else 0,
        )
        state = self._create_state(
            info, record, 0, needs_confirmation=submission.needs_confirmation
        )
        pool = dependencies.fleet.get_pool(submission.model)
        work = Work(info, submission.prompt, history, pool.max_context_tokens if pool else 0)
        request = OwnedRequest(
            dependencies,
            self.by_id,
            work,
            state,
            ticket,
            submission.body_hash,
            conditions,
            canonical_hash=submission.canonical_hash,
        )
        if submission.is_flex:
            ticket.wait_for_commit_turn(lambda: self._start_flex_request(request))
        else:
            request.handle_event(events.Submitted())
        return request

    def adopt_request(self, work: Work, current: VersionedRecord) -> None:
        """Continue a claimed request, with its running attempt if the node still has it."""
        dependencies, info = self._dependencies, work.info
        if earlier := self.by_id.get(info.request_id):
            if earlier.state.revision >= current.revision:
                return
            earlier.handle_event(events.OwnershipLost())
        started_at, deadline_at = dependencies.runtime.get_time(), math.inf
        if info.is_flex:
            started_at -= self._estimate_age_s(info)
            deadline_at = started_at + info.deadline_ms / 1000
        ticket = dependencies.admission.adopt_request(
            info.tenant,
            info.model,
            work.prompt,
            info.mode,
            started_at,
            deadline_at=deadline_at,
            byte_count=len(work.prompt.body) + len(info.api_context) + len(work.history),
            is_flex=info.is_flex,
        )
        state = self._create_state(info, current.record, current.revision, needs_confirmation=False)
        request = OwnedRequest(dependencies, self.by_id, work, state, ticket)
        request.load_claim(current)
        request.handle_event(events.Adopted())

    def disown_requests(self) -> None:
        """Call this when the session has ended."""
        for request in list(self.by_id.values()):
            request.handle_event(events.OwnershipLost())

    def handle_tick(self, now: float) -> None:
        journal_time_s = self._dependencies.journal.state.time_s
        with_reader = events.Tick(journal_time_s, may_have_reader=True)
        is_isolated = not self._dependencies.membership.is_session_certain
        without_reader = events.Tick(journal_time_s, may_have_reader=is_isolated)
        for request in list(self.by_id.values()):
            if now >= request.tick_at:
                request.handle_tick(now, with_reader if request.readers.waiters else without_reader)

    def _estimate_age_s(self, info: RequestInfo) -> float:
        """Wall time is precise enough to order requests, and is used if journal time agrees."""
        if info.created_journal_s is None:
            return 0.0
        journal_age_s = self._dependencies.journal.state.time_s - info.created_journal_s
        wall_age_s = self._dependencies.runtime.get_wall_time() - info.created_at
        is_plausible = abs(wall_age_s - journal_age_s) < _MAX_CLOCK_DIFFERENCE_S
        return max(0.0, wall_age_s if is_plausible else journal_age_s)

    def _start_flex_request(self, request: OwnedRequest) -> None:
        """The requests that waited ahead of it may have used up the share that admitted it."""
        has_space = self._dependencies.journal.space.has_space(request.info.tenant)
        request.handle_event(
            events.Submitted() if has_space else events.Failed(failures.JOURNAL_FULL)
        )

    def _create_state(
        self, info: RequestInfo, record: Record, revision: int, *, needs_confirmation: bool
    ) -> RequestState:
        if (created_s := info.created_journal_s) is None:
            created_s = self._dependencies.journal.state.time_s
        return RequestState(
            record,
            revision,
            created_s + REQUEST_TIMEOUT_S + (info.deadline_ms / 1000 if info.is_flex else 0.0),
            is_keyed=bool(info.idempotency_hash),
            is_background=info.mode is Mode.BACKGROUND,
            is_flex=info.is_flex,
            needs_confirmation=needs_confirmation,
        )
