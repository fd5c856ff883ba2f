"""The effects of a request on the journal: its record, and then its outcome."""

import asyncio
import functools
import math
from collections.abc import Awaitable, Callable
from typing import Any, Protocol, TypeVar

from msgspec.structs import replace

from hearthline.billing.usage import OutcomeSummary, UsageRecord
from hearthline.journal.records import KeyStatus, Outcome, Work
from hearthline.journal.requests import ClaimWrite, VersionedRecord
from hearthline.protocol.errors import Failure
from hearthline.router import failures
from hearthline.router.requests import events
from hearthline.router.requests.abandoned_outputs import select_abandoned_outputs, set_claim_size
from hearthline.router.requests.attempt_effects import AttemptEffects
from hearthline.router.requests.context import RequestContext, contain_errors
from hearthline.router.requests.outcomes import (
    Progress,
    build_final_result,
    measure_first_token,
    was_refused,
)
from hearthline.router.requests.readers import Readers
from hearthline.router.requests.recount import ClaimedBill
from hearthline.router.requests.writer import Write
from hearthline.store.interface import BATCH_DELAY_S, MAX_BATCH_DELAY_FACTOR

_MAX_SHORT_REQUEST_S = 2.0
"""A shorter request's whole cost goes to its holder, which may admit the next call at once."""
_T = TypeVar("_T")
_NO_PROGRESS = Progress()
_PREFILL_SHARE = 1 / 4
"""The share of the predicted first-token time for which a creation may wait for its batch."""
_GRANT_WAIT_SHARE = 1 / 3
"""The share of a keyed grant's wait for the commit that the write may spend in its batch."""
_MAX_GRANT_WAIT_SHARE = 3 / 4
"""That share on a busy core. The write still leaves before an early grant."""
_SATURATED_DELAY_S = 0.05
"""The least wait of a creation on a saturated core. It is proportional to the core's load.

A batch costs a router about 1 ms, so fewer of them shorten every other wait of a busy one.
"""


class KeyedCreation(Protocol):
    """The claim that a request with an idempotency key commits with its record."""

    key_hash: bytes
    body_hash: bytes
    retention_s: float

    def start_check(self, handle_result: Callable[[bool], None]) -> None:
        """During the search, find out whether the key is probably new. Report that once, later."""

    def flush_check(self) -> None:
        """Stop delaying the check for the sake of a larger batch."""

    async def commit_record(
        self, request_id: str, create: Callable[[ClaimWrite], Awaitable[VersionedRecord]]
    ) -> VersionedRecord:
        """Call `create` while the key is free, or raise `DuplicateKeyError`."""

    def start_election(self, handle_event: Callable[[events.RequestEvent], None]) -> None:
        """After the commit: report one `KeyDecided`, at once if no other metro has a vote."""

    def withdraw(self) -> None:
        """Free the key, after the commit of an outcome that no client can have seen."""


class JournalEffects:
    """Runs one `Write` at a time, and counts the stored prompt in its tenant's share."""

    __slots__ = (
        "_attempts",
        "_commit_due_at",
        "_count",
        "_creation",
        "_readers",
        "_recount",
        "_timers",
        "_was_claimed",
        "_work_bytes",
        "_write",
        "acknowledged_at",
        "context",
        "outcome",
        "progress",
        "usage",
    )

    def __init__(
        self,
        context: RequestContext,
        attempts: AttemptEffects,
        readers: Readers,
        creation: KeyedCreation | None,
    ) -> None:
        self.context = context
        self.outcome: Outcome | None = None
        """The outcome, once it is committed."""
        self.usage: UsageRecord | None = None
        self.progress = _NO_PROGRESS
        """The progress of the last attempt, set when the outcome is decided."""
        self.acknowledged_at: float | None = None
        self._attempts = attempts
        self._readers = readers
        self._creation = creation
        self._work_bytes = 0
        self._was_claimed = bool(context.state.revision)
        self._write: Write[Any] | None = None
        self._recount: asyncio.Task[Any] | None = None
        self._count: asyncio.Task[OutcomeSummary] | None = None
        """The tokenizer's count, which can outlast the wait for it in `_recount`."""
        self._timers: tuple[asyncio.TimerHandle, ...] = ()
        self._commit_due_at = math.inf

    def set_work_bytes(self, size_bytes: int) -> None:
        space, tenant = self.context.dependencies.journal.space, self.context.work.info.tenant
        space.add_prompt_bytes(tenant, size_bytes - self._work_bytes, is_adopted=self._was_claimed)
        self._work_bytes = size_bytes

    def flush_key_check(self, effect: events.FlushKeyCheck, now: float) -> None:
        assert self._creation, "FlushKeyCheck without an idempotency key"
        self._creation.flush_check()

    def check_journal(self, effect: events.CheckJournal, now: float) -> None:
        context, dependencies = self.context, self.context.dependencies
        if dependencies.readiness.find_refusal(now) is failures.JOURNAL_UNAVAILABLE:
            context.handle_event(events.Failed(failures.JOURNAL_UNAVAILABLE))
        elif not dependencies.journal.space.has_space(context.work.info.tenant):
            context.handle_event(events.Failed(failures.JOURNAL_FULL))

    def create_record(self, effect: events.CreateRecord, now: float) -> None:
        """Start the write of the record and the prompt, with the key's claim if there is one."""
        context, creation, delay_s = self.context, self._creation, 0.0
        min_delay_s = _SATURATED_DELAY_S * context.dependencies.flush_schedule.core_fraction
        if context.permit.demand.reply_delay_s:  # Its forwarder times out, or votes must follow.
            min_delay_s = 0.0
        if attempt := self._attempts.current:
            delay_s = max(min_delay_s, _PREFILL_SHARE * (attempt.predicted_at - now))
            delay_s = min(delay_s, MAX_BATCH_DELAY_FACTOR * BATCH_DELAY_S)
        elif creation:
            if context.state.may_grant_early:
                wait_s = max(0.0, effect.grant_due_at - now)
                min_delay_s = min(min_delay_s, _MAX_GRANT_WAIT_SHARE * wait_s)
                delay_s = max(min_delay_s, _GRANT_WAIT_SHARE * wait_s)
            self._commit_due_at = effect.commit_due_at
            call_later = asyncio.get_running_loop().call_later
            due_events = (
                (effect.grant_due_at, events.GrantDue),
                (effect.commit_due_at, events.CommitOverdue),
            )
            self._timers = tuple(
                call_later(due_at - now, self._report_timeout, event_type)
                for due_at, event_type in due_events
                if due_at < math.inf
            )
        journal, record = context.dependencies.journal, context.state.record
        send: Callable[..., Awaitable[VersionedRecord]] = functools.partial(
            journal.create_request, context.work, record, delay_s, epoch=journal.state.epoch
        )
        if creation:
            send = functools.partial(creation.commit_record, context.work.info.request_id, send)
        self._write = Write(self.context, send, self._handle_creation)

    def update_record(self, effect: events.UpdateRecord, now: float) -> None:
        if self.context.is_unloaded:
            self._load_prompt(functools.partial(self.update_record, effect))
            return
        state, info = self.context.state, self.context.work.info
        journal, outputs = self.context.dependencies.journal, self._attempts.abandoned_outputs
        record = (
            set_claim_size(state.record, self._work_bytes, outputs) if outputs else state.record
        )
        current = VersionedRecord(info.request_id, record, state.revision)
        send = functools.partial(journal.update_record, current, record)
        if outputs and effect.is_move:
            send = functools.partial(journal.commit_move, current, info.tenant, outputs)
        self._write = Write(self.context, send, self._handle_update)

    def commit_outcome(self, effect: events.CommitOutcome, now: float) -> None:
        """Build the outcome and its bill, check the node's token counts, and start the write."""
        context, attempts = self.context, self._attempts
        dependencies, state, demand = context.dependencies, context.state, context.permit.demand
        attempts.release_capacity()
        if context.is_unloaded:
            self._load_prompt(functools.partial(self.commit_outcome, effect))
            return
        if attempts.current:
            self.progress = attempts.current.measure_progress()
        result = build_final_result(
            context.work,
            state.record,
            effect.result,
            self.progress,
            dependencies.runtime.get_wall_time(),
            has_reader=bool(self._readers.waiters),
            is_adopted=state.is_adopted,
            timing=measure_first_token(demand, attempts.first_event, self.acknowledged_at),
        )
        outcome = result.outcome
        if attempts.abandoned_outputs:
            outputs = select_abandoned_outputs(attempts.abandoned_outputs, outcome.events)
            outcome = replace(outcome, abandoned_outputs=outputs)
        if state.policy.is_keyed and was_refused(outcome):
            outcome = replace(outcome, key_status=KeyStatus.REFUSED)
        elif state.policy.is_keyed and state.needs_confirmation:
            outcome = replace(outcome, key_status=KeyStatus.UNKNOWN)
        summary, attempt, recounter = result.summary, attempts.current, dependencies.recounter
        if reservation := state.record.reservation:
            is_short = outcome.finished_at - outcome.info.created_at < _MAX_SHORT_REQUEST_S
            cost = None if is_short else reservation.cost_nano_usd
            outcome = replace(outcome, has_spend_limit=not outcome.failure)
            summary = replace(summary, reserved_period=reservation.period, reserved_cost=cost)
        if not (attempt and summary.total.has_counts) or (
            attempt.may_have_been_streamed and outcome.failure
        ):
            self._write_outcome(outcome, summary)  # The router lacks the text that was streamed.
            return
        output = attempt.events if outcome.failure else outcome.events
        home = attempt.node.link.peer.metro, attempt.gpu_index or 0  # Unknown after an adoption.
        bill = ClaimedBill(
            context.work, summary, self.progress, output, home if attempt.output_bytes else None
        )
        if not (count := recounter.start_count(bill)):
            self._check_outcome(outcome, recounter.estimate_bill(bill))
            return
        self._count = count
        recount = dependencies.runtime.spawn_task(recounter.wait_for_count(bill, count))
        self._await_task(recount, functools.partial(self._check_outcome, outcome))

    def _check_outcome(self, outcome: Outcome, summary: OutcomeSummary) -> None:
        is_checked = outcome.has_spend_limit or (summary.reserved_period and summary.ordered_tokens)
        checks = self.context.dependencies.outcome_checks if is_checked else ()
        for start_check in checks:
            if check := start_check(summary):
                self._await_task(check, functools.partial(self._finish_check, outcome, summary))
                return
        self._write_outcome(outcome, summary)

    def _finish_check(
        self, outcome: Outcome, summary: OutcomeSummary, failure: Failure | None
    ) -> None:
        if failure:
            self._count = None  # It is of the refused bill.
            self.context.handle_event(events.CompletionRefused(failure))
        else:
            self._write_outcome(outcome, summary)

    def _await_task(self, task: asyncio.Task[_T], proceed: Callable[[_T], None]) -> None:
        self._recount, self.context.has_write = task, True
        task.add_done_callback(functools.partial(self._finish_recount, proceed))

    @contain_errors
    def _finish_recount(self, proceed: Callable[[Any], None], task: asyncio.Task[Any]) -> None:
        if self._recount and not task.cancelled():
            self._recount, self.context.has_write = None, False
            proceed(task.result())

    def _write_outcome(self, outcome: Outcome, summary: OutcomeSummary) -> None:
        dependencies, state = self.context.dependencies, self.context.state
        self.usage = summary.total
        send = functools.partial(
            dependencies.journal.finalize_request,
            VersionedRecord(
                outcome.info.request_id,
                state.record,
                state.revision,
                self._work_bytes,
                is_adopted=self._was_claimed,
            ),
            outcome,
            summary,
        )
        self._write = Write(
            self.context, send, functools.partial(self._handle_outcome, outcome, summary)
        )

    def close(self) -> None:
        """Stop retrying the write, and remove the prompt from the tenant's journal share."""
        self.set_work_bytes(0)
        if self._write:
            self._write.stop()
        self._cancel_timers()
        self._write = self._recount = None

    def _load_prompt(self, start_write: Callable[[float], None]) -> None:
        """Read the prompt as the first part of a write, and then call `start_write`."""
        info = self.context.work.info
        read = functools.partial(
            self.context.dependencies.journal.read_work, info.request_id, info.tenant
        )
        self._write = Write(self.context, read, functools.partial(self._handle_prompt, start_write))

    @contain_errors
    def _handle_prompt(self, start_write: Callable[[float], None], stored: Work) -> None:
        self.context.has_write = False
        self.context.restore_prompt(stored)
        start_write(self.context.dependencies.runtime.get_time())

    def _handle_creation(self, current: VersionedRecord) -> None:
        self._record_creation(current)
        self.context.handle_event(events.Committed(current.revision))

    @contain_errors
    def _record_creation(self, current: VersionedRecord) -> None:
        self.set_work_bytes(current.work_bytes)
        self.context.permit.record_commit()
        if self._creation:
            self._creation.start_election(self.context.handle_event)
            self._cancel_timers()
            if self.context.dependencies.runtime.get_time() > self._commit_due_at:
                self._report_timeout(events.CommitOverdue)

    def _handle_update(self, current: VersionedRecord) -> None:
        self.context.handle_event(events.Committed(current.revision))

    def _handle_outcome(self, outcome: Outcome, summary: OutcomeSummary, revision: int) -> None:
        self.outcome, record = outcome, self.context.state.record
        if (outcome.info.reserved_tokens or record.reservation) and not was_refused(outcome):
            for listener in self.context.dependencies.usage_listeners:
                listener(self.context.work, record, summary)
        if self._count and summary.claimed_cost is not None:
            for correct_bill in self.context.dependencies.late_count_listeners:
                self._count.add_done_callback(correct_bill)
        if self._creation and was_refused(outcome):
            self._creation.withdraw()
        self.context.handle_event(events.Committed(revision))

    def _report_timeout(self, event_type: type[events.GrantDue | events.CommitOverdue]) -> None:
        dependencies, demand = self.context.dependencies, self.context.permit.demand
        sent_at, now = demand.started_at - demand.backlog_wait_s, dependencies.runtime.get_time()
        # `router_stalled` promises that nothing runs, but an adopter would run the request.
        is_owner = dependencies.membership.is_session_certain
        has_stalled = is_owner and dependencies.fleet.loop_lag.has_stalled_since(sent_at, now)
        self.context.handle_event(event_type(has_stalled))

    def _cancel_timers(self) -> None:
        for timer in self._timers:
            timer.cancel()
        self._timers = ()
