"""The attempts of a node: fencing, tombstones, buffer limits and the order of a reclaim."""

import math
from collections import OrderedDict
from collections.abc import Sequence
from typing import NamedTuple, TypeAlias

from hearthline.node.abandoned_work import add_abandoned_slots
from hearthline.node.attempt import Attempt, State, send_stop
from hearthline.node.config import EngineConfig
from hearthline.node.power import compute_spare_watts
from hearthline.node.scheduling.gpu import Gpu
from hearthline.node.scheduling.ledger import Route
from hearthline.node.scheduling.suspects import is_isolated
from hearthline.protocol.link import Link
from hearthline.protocol.messages import (
    LINK_TIMEOUT_S,
    UNCLAIMED_TIMEOUT_S,
    Adopt,
    Cancel,
    Stopped,
    StopReason,
)

RETENTION_S = 120.0
"""How long a finished attempt waits for `Confirm`, and a tombstone lasts."""
MAX_RETAINED_BYTES = 16 << 20
"""The limit on the output of finished attempts.

Above it the node takes no work, and evicts nothing.
"""
MAX_TOMBSTONE_COUNT = 10_000
"""The limit on tombstones, beyond which the oldest is dropped."""

FLEX_WAIT_TIMEOUT_S = 30.0
"""A flex prefill that has waited this long for interactive work gives up its slot."""

_CONFIRM_TIMEOUT_S = 2.0
_ATTEMPT_OVERHEAD_BYTES = 2048

AttemptKey: TypeAlias = tuple[str, int]
"""The request ID and the attempt number."""
_Stop: TypeAlias = tuple[StopReason, str, int]
"""The `reason`, `message` and `token_count` of a `Stopped`."""


class _Tombstone(NamedTuple):
    revision: int
    reason: StopReason
    message: str
    token_count: int
    expires_at: float


class AttemptTable:
    """Holds a node's attempts, and decides which to stop, keep or hand to another router.

    A known attempt is in exactly one of three maps: charged, retained or tombstones.
    """

    def __init__(self, engines: Sequence[EngineConfig]) -> None:
        self._engines = engines
        self._charged: dict[AttemptKey, Attempt] = {}
        self._retained: dict[AttemptKey, Attempt] = {}
        self._retained_bytes = 0
        self._tombstones: OrderedDict[AttemptKey, _Tombstone] = OrderedDict()

    def is_known(self, key: AttemptKey) -> bool:
        return key in self._charged or key in self._retained or key in self._tombstones

    def has_running_attempt(self, link: Link) -> bool:
        return any(attempt.is_held_by(link) for attempt in self._charged.values())

    def list_recent_attempts(self, now: float) -> list[Attempt]:
        """Return the active attempts, and the unconfirmed ones that have just finished."""
        finished = (a for a in self._retained.values() if now - a.finished_at < UNCLAIMED_TIMEOUT_S)
        return [*self._list_active(), *finished]

    def has_buffer_space(self) -> bool:
        return self._retained_bytes < MAX_RETAINED_BYTES

    def count_resources(self) -> dict[str, int]:
        return {"charged_attempts": len(self._charged), "retained_attempts": len(self._retained)}

    def add_attempt(self, attempt: Attempt) -> None:
        request_id, number = attempt.key
        for other in self._list_active():
            if other.key[0] == request_id and other.key[1] < number:
                other.stop(StopReason.CANCELLED, f"attempt {number} has replaced it")
        self._charged[attempt.key] = attempt

    def retire_attempt(self, attempt: Attempt, now: float) -> None:
        """Keep what a later `Adopt` needs of an attempt whose engine call has closed."""
        del self._charged[attempt.key]
        if attempt.state is State.FINISHED:
            self._retained[attempt.key] = attempt
            self._retained_bytes += _estimate_memory_bytes(attempt)
        else:
            stop = attempt.stop_reason, attempt.stop_message, attempt.count_stopped_tokens()
            self._add_tombstone(attempt.key, attempt.revision, stop, now)

    def claim_attempt(self, link: Link, message: Adopt | Cancel, now: float) -> None:
        """Obey `message` unless a higher revision has claimed the attempt."""
        key = (message.request_id, message.attempt)
        attempt = self._charged.get(key) or self._retained.get(key)
        holder = attempt or self._tombstones.get(key)
        if holder and message.revision < holder.revision:
            link.send(Stopped(message.handle, StopReason.SUPERSEDED))
        elif attempt is None:
            send_stop((link, message.handle), *self._claim_tombstone(key, message, now))
        else:
            attempt.transfer_to((link, message.handle), message.revision)
            if isinstance(message, Adopt):
                attempt.replay_output()
                return
            if self._drop_retained(key):
                self._add_tombstone(key, message.revision, (StopReason.CANCELLED, "", 0), now)
            attempt.stop(StopReason.CANCELLED)

    def confirm_attempt(self, key: AttemptKey) -> None:
        """Drop an attempt whose request has its outcome, and stop it if it still runs."""
        self._drop_retained(key)
        if attempt := self._charged.get(key):
            if attempt.state is State.FINISHED:
                attempt.route = None
            if attempt.is_active() or attempt.state is State.FINISHED:
                attempt.stop(StopReason.CANCELLED)

    def release_link(self, link: Link, last_heard_at: float) -> None:
        for attempt in (*self._charged.values(), *self._retained.values()):
            if attempt.is_held_by(link):
                attempt.route, attempt.unclaimed_since = None, last_heard_at

    def release_route(self, route: Route, now: float) -> None:
        """Leave other routers as much time to adopt the attempt as after a link's timeout."""
        for attempt in self._charged.values():
            if attempt.route == route:
                attempt.route, attempt.unclaimed_since = None, now - LINK_TIMEOUT_S

    def stop_held_attempts(self, link: Link, message: str) -> None:
        for attempt in self._list_active():
            if attempt.is_held_by(link):
                attempt.stop(StopReason.UNKNOWN, message)

    def stop_attempts(self, message: str, *, is_flex_only: bool = False) -> None:
        for attempt in self._list_active():
            if attempt.job.is_flex:
                attempt.stop(StopReason.PREEMPTED, message)
            elif not is_flex_only:
                attempt.stop(StopReason.RECLAIMED, message)

    def is_drained(self, now: float) -> bool:
        """Return whether no attempt runs, or has just sent output that may still be in transit."""
        return not self._charged and not any(
            attempt.route and now - attempt.finished_at < _CONFIRM_TIMEOUT_S
            for attempt in self._retained.values()
        )

    def preempt_flex(self, gpu: Gpu, allowed_slots: int) -> None:
        """Stop the newest flex attempts of `gpu` that do not fit beside its interactive work."""
        flex_attempts = [a for a in self._list_active() if a.gpu is gpu and a.job.is_flex]
        interactive_count = gpu.count_slots()[0]
        jobs = [job for job in gpu.jobs if not job.is_flex]
        for index, attempt in enumerate(flex_attempts):
            jobs.append(attempt.job)
            is_disturbed = interactive_count and (
                is_isolated(attempt.job) or not gpu.has_memory(jobs)
            )
            if is_disturbed or index >= allowed_slots - interactive_count:
                attempt.stop(StopReason.PREEMPTED, "an interactive request needs the slot")

    def preempt_flex_for_power(self, budget_watts: float) -> None:
        """Stop the newest flex attempts of any GPU until the active attempts fit `budget_watts`."""
        attempts, slot_counts = self._list_active(), [0] * len(self._engines)
        for attempt in attempts:
            slot_counts[attempt.gpu.index] += 1
        for attempt in reversed(attempts):
            if compute_spare_watts(self._engines, slot_counts, budget_watts) >= 0:
                return
            if attempt.job.is_flex:
                slot_counts[attempt.gpu.index] -= 1
                attempt.stop(StopReason.PREEMPTED, "an interactive request needs the power")

    def reject_late_attempts(self, now: float) -> float:
        """Stop the attempts that have no call by `start_deadline_at`. Return the next such time."""
        check_at = math.inf
        for attempt in self._charged.values():
            if attempt.state is State.WAITING and not attempt.job.call_count:
                if now > attempt.job.start_deadline_at:
                    attempt.stop(StopReason.REJECTED, "the GPU was not free within max_overrun_ms")
                else:
                    check_at = min(check_at, attempt.job.start_deadline_at)
        return check_at

    def dispatch_prefill(self, gpu: Gpu, can_start_call: bool, now: float) -> float:
        """Apply the choice of the GPU's scheduler. Return when to call this again, or infinity."""
        scheduler = gpu.scheduler
        for attempt in self._charged.values():
            if attempt.state is State.WAITING and attempt.job.was_suspended_at_crash:
                attempt.stop(StopReason.SHARED_CRASH, "the engine crashed")
        job, start_at = scheduler.select_job(now, allows_flex=not gpu.count_slots()[0])
        if job is scheduler.running:
            return start_at
        attempts = {attempt.job: attempt for attempt in self._charged.values()}
        if scheduler.running:
            attempts[scheduler.running].suspend_call(now)
        if start_at > now:
            return start_at
        if job and not job.has_call and can_start_call and gpu.is_healthy:
            attempts[job].start_call(now)
            return scheduler.select_job(now, allows_flex=True)[1]
        return math.inf

    def enforce_power(self, newest_watts: float, running_watts: float, now: float) -> None:
        """Stop no more attempts than the leases require: flex first, then by least output.

        Unseen work that exceeds the newest lease moves at once, at no cost to its client. A
        visible stream may finish under any unexpired lease.
        """
        if not self._charged:
            return
        running = sorted(self._list_active(), key=_rank_attempt, reverse=True)
        kept = self._select_within_budget(running, newest_watts, running_watts, now)
        if len(kept) == len(running):
            return
        # With `active_watts`, the budget may cover only some of the GPUs.
        for index in range(len(self._engines)):
            ordered = sorted(running, key=lambda attempt: attempt.gpu.index != index)
            selection = self._select_within_budget(ordered, newest_watts, running_watts, now)
            kept = max(kept, selection, key=_rank_selection)
        for attempt in running:
            if attempt not in kept:
                attempt.stop(StopReason.RECLAIMED, "the home's power budget was cut")

    def enforce_timeouts(self, now: float) -> None:
        # Stopping a prefill extends the others' stall timeouts, so all are judged beforehand.
        stalled = [attempt for attempt in self._list_active() if attempt.is_stalled(now)]
        stalled_gpus = [attempt.gpu for attempt in stalled if not attempt.job.first_output]
        for attempt in stalled:
            attempt.gpu.record_stall(attempt.job)
            attempt.handle_failure(StopReason.ENGINE_FAILED, "the engine stalled")
        for attempt in self._list_active():
            if attempt.route is None and now - attempt.unclaimed_since >= UNCLAIMED_TIMEOUT_S:
                attempt.stop(StopReason.UNKNOWN, f"unclaimed for {UNCLAIMED_TIMEOUT_S} s")
            elif attempt.state is State.WAITING:
                _enforce_wait_timeout(attempt, attempt.gpu in stalled_gpus, now)
        for key, attempt in list(self._retained.items()):
            if now - attempt.finished_at >= RETENTION_S:
                self._drop_retained(key)
        while self._tombstones and next(iter(self._tombstones.values())).expires_at <= now:
            self._tombstones.popitem(last=False)

    def _select_within_budget(
        self, attempts: list[Attempt], newest_watts: float, running_watts: float, now: float
    ) -> list[Attempt]:
        """Return each attempt that fits beside those selected before it, visible ones first."""
        selected, call_counts, slot_counts = [], [0] * len(self._engines), [0] * len(self._engines)
        for attempt in sorted(attempts, key=Attempt.is_visible, reverse=True):
            gpu, new_counts = attempt.gpu, slot_counts.copy()
            new_counts[gpu.index] = add_abandoned_slots(
                call_counts[gpu.index] + 1, gpu.count_abandoned_slots(now), gpu.config.slots
            )
            budget_watts = running_watts if attempt.is_visible() else newest_watts
            if compute_spare_watts(self._engines, new_counts, budget_watts) >= 0:
                selected.append(attempt)
                call_counts[gpu.index] += 1
                slot_counts = new_counts
        return selected

    def _list_active(self) -> list[Attempt]:
        return [attempt for attempt in self._charged.values() if attempt.is_active()]

    def _claim_tombstone(self, key: AttemptKey, message: Adopt | Cancel, now: float) -> _Stop:
        stop = StopReason.UNKNOWN, "", 0
        if isinstance(message, Cancel):
            stop = StopReason.CANCELLED, "", 0
        elif (tombstone := self._tombstones.get(key)) and tombstone.reason != StopReason.CANCELLED:
            stop = tombstone.reason, tombstone.message, tombstone.token_count
        self._add_tombstone(key, message.revision, stop, now)
        return stop

    def _add_tombstone(self, key: AttemptKey, revision: int, stop: _Stop, now: float) -> None:
        self._tombstones[key] = _Tombstone(revision, *stop, now + RETENTION_S)
        self._tombstones.move_to_end(key)
        if len(self._tombstones) > MAX_TOMBSTONE_COUNT:
            self._tombstones.popitem(last=False)

    def _drop_retained(self, key: AttemptKey) -> bool:
        if attempt := self._retained.pop(key, None):
            self._retained_bytes -= _estimate_memory_bytes(attempt)
        return attempt is not None


def _enforce_wait_timeout(attempt: Attempt, has_stalled_prefill: bool, now: float) -> None:
    gpu, job = attempt.gpu, attempt.job
    is_blocked = now > job.deadline_at and gpu.calls.has_overdue_call(now)
    if has_stalled_prefill or is_blocked or not gpu.is_healthy:
        attempt.stop(StopReason.ENGINE_FAILED, "the engine failed before the prefill's turn")
    elif job.is_flex and now - attempt.waiting_since >= FLEX_WAIT_TIMEOUT_S:
        attempt.stop(StopReason.PREEMPTED, f"interactive work ran for {FLEX_WAIT_TIMEOUT_S} s")


def _rank_attempt(attempt: Attempt) -> tuple[bool, int]:
    return not attempt.job.is_flex, attempt.job.token_count


def _rank_selection(attempts: list[Attempt]) -> tuple[int, int, int]:
    interactive_count = sum(not attempt.job.is_flex for attempt in attempts)
    return sum(map(Attempt.is_visible, attempts)), interactive_count, len(attempts)


def _estimate_memory_bytes(attempt: Attempt) -> int:
    return _ATTEMPT_OVERHEAD_BYTES + attempt.output.estimate_memory_bytes()
