"""The slot ledger: which reservations may pull, and which grants may start.

Invariants:
- On each GPU, interactive attempts and holds together never exceed its slots. Flex work gives way.
- A hold or a grant fits the KV cache, together with the interactive work of its GPU.
- A hold or a start fits the newest power lease, together with all work and holds of the home.
- A reservation is pulled at most once, and a pull is granted at most once.
"""

import bisect
import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import TypeAlias

from hearthline.node.abandoned_work import add_abandoned_slots
from hearthline.node.power import PowerLease, compute_slot_limit, compute_spare_watts
from hearthline.node.scheduling.gpu import Gpu, convert_to_ms
from hearthline.node.scheduling.jobs import Job
from hearthline.node.scheduling.slow_tenants import FLEX_TENANT_KEY
from hearthline.node.scheduling.suspects import can_share_gpu, is_isolated
from hearthline.node.scheduling.trial_power import TrialPower
from hearthline.protocol import parameters
from hearthline.protocol.errors import ProtocolError
from hearthline.protocol.link import Link
from hearthline.protocol.messages import (
    MAX_COUNT,
    Decline,
    GpuState,
    Grant,
    Priority,
    Pull,
    Reserve,
    SlotLimit,
)

MIN_HOLD_S = 0.02
MAX_HOLD_S = 2.0
MAX_QUEUE_LENGTH = 64
"""The length of each GPU's queue. In a full one, a reservation displaces only a lower priority."""
LATE_GRANT_S = 35.0
"""How long after the end of its hold a pull can still be granted: the slowest commit, queued."""

_GRANT_TOLERANCE_S = 0.1
"""A rejection costs the router about this long, so a smaller overrun is accepted."""
_GRANT_DELAY_LIFETIME_S = 60.0
_MOVE_LIFETIME_S = 1.0
"""How long a moved request that lacks KV cache keeps its turn. Its router asks again sooner."""

Route: TypeAlias = tuple[Link, int]
"""A link and a handle on it."""


class GrantRejectedError(Exception):
    """The grant must not start. The message says why."""


@dataclass(slots=True, eq=False)
class Reservation:
    route: Route
    gpu: Gpu
    message: Reserve
    job: Job
    expires_at: float
    """The end of its time in the queue or, once it has pulled, of its hold."""
    pulled_at: float | None = None
    hold_wait_until: float = -math.inf
    """When it stops waiting for a release of other holds, which would let it meet its target."""


class SlotLedger:
    """Answers reservations, and keeps holds and grants within the slots and the power lease."""

    def __init__(self, gpus: Sequence[Gpu], lease: PowerLease) -> None:
        self.gpus = gpus
        self.is_accepting = True
        self.announced_watts = math.inf
        """The budget after an imminent cut, which new work must fit too."""
        self.trial: TrialPower | None = None
        self._engines = [gpu.config for gpu in gpus]
        self._lease = lease
        self._reservations: dict[Route, Reservation] = {}
        self._holds: list[Reservation] = []
        self._queue: list[Reservation] = []
        self._grant_delays: dict[Link, tuple[float, float]] = {}
        """The delay and the time of each link's latest grant for waiting work."""
        self._waiting_moves: dict[Gpu, tuple[Job, float]] = {}
        """Each GPU's largest moved request that lacks KV cache, and when that record expires."""

    def get_allowed_slots(self, now: float) -> list[int]:
        """Return each GPU's limit, given the interactive work of the other GPUs."""
        return self._compute_slot_limits((), now)

    def get_states(self, now: float) -> list[GpuState]:
        return [
            gpu.build_state(allowed_slots, self._classify_limit(gpu, allowed_slots, now), now)
            for gpu, allowed_slots in zip(self.gpus, self.get_allowed_slots(now), strict=True)
        ]

    def can_start_call(self, gpu: Gpu, now: float) -> bool:
        """Return whether one more engine call fits the GPU's slots and the newest lease.

        If only abandoned work is in the way, ask the watchdog to suspend it.
        """
        call_counts = [other.calls.charged_count + (other is gpu) for other in self.gpus]
        budget_watts = self._lease.get_newest_watts(now)

        def has_power(*, includes_abandoned: bool) -> bool:
            counts = self._add_hidden_work(call_counts, now, includes_abandoned=includes_abandoned)
            return compute_spare_watts(self._engines, counts, budget_watts) >= 0

        if call_counts[gpu.index] > gpu.config.slots:
            return False
        if has_power(includes_abandoned=True):
            return True
        if has_power(includes_abandoned=False):
            gpu.calls.request_power(call_counts[gpu.index], now)
        return False

    def reserve_slot(self, link: Link, message: Reserve, now: float) -> Pull | Decline:
        """Answer a reservation. Call `pull_queued` first, so that it cannot pass the queue."""
        route = (link, message.handle)
        if not 0 <= message.gpu_index < len(self.gpus):
            raise ProtocolError(f"gpu_index {message.gpu_index} is not below {len(self.gpus)}")
        if route in self._reservations:
            raise ProtocolError(f"handle {message.handle} is already reserved")
        gpu, job = self.gpus[message.gpu_index], _create_job(message, now)
        gpu.estimate_job(job)
        gpu.follow_long_prefill(job)
        reservation = Reservation(route, gpu, message, job, now + message.queue_ms / 1000)
        self._expire_holds(now)
        if pull := self._try_pull(reservation, now):
            return pull
        if message.keeps_turn:
            self._record_waiting_move(gpu, job, now)
        states = self.get_states(now)
        allowed_slots = states[gpu.index].allowed_slots
        is_queued = (allowed_slots > 0 or job.is_flex) and self._try_enqueue(reservation, now)
        return Decline(message.handle, is_queued, states)

    def pull_queued(self, now: float) -> list[tuple[Link, Pull | Decline]]:
        """Return the pulls of queued reservations that fit, and declines of those that ended."""
        if not self._queue:
            return []
        self._expire_holds(now)
        replies: list[tuple[Link, Pull | Decline]] = []
        queue_lengths = [0] * len(self.gpus)
        for reservation in list(self._queue):
            (link, handle), index = reservation.route, reservation.gpu.index
            may_pull = _can_wait(reservation, now) or reservation.hold_wait_until > -math.inf
            if may_pull and (pull := self._try_pull(reservation, now)):
                self._queue.remove(reservation)
                replies.append((link, pull))
                continue
            if _can_wait(reservation, now) and queue_lengths[index] < MAX_QUEUE_LENGTH:
                queue_lengths[index] += 1
            else:
                self._remove_reservation(reservation)
                replies.append((link, Decline(handle, False, self.get_states(now))))
        return replies

    def get_next_pull_time(self) -> float:
        """Return when a hold or a queued reservation expires, or infinity if none is queued."""
        if not self._queue:
            return math.inf
        return min(max(each.expires_at, each.hold_wait_until) for each in self._holds + self._queue)

    def consume_pull(self, link: Link, grant: Grant, now: float) -> Reservation:
        """Add the grant's job to its GPU, or raise `GrantRejectedError`. The pull is spent."""
        self._expire_holds(now)
        reservation = self._reservations.get((link, grant.handle))
        if reservation is None:
            raise GrantRejectedError(f"handle {grant.handle} has no reservation")
        gpu, job = reservation.gpu, reservation.job
        try:
            if reservation.pulled_at is None:
                raise GrantRejectedError(f"handle {grant.handle} has not pulled")
            if _is_waiting_work(reservation):
                self._grant_delays[link] = now - reservation.pulled_at, now
                self._displace_waiting_holds(reservation, now)
            if not self._has_capacity(reservation, now):
                raise GrantRejectedError(f"GPU {gpu.index} has no slot for this request any more")
            if job.is_flex:
                job.prompt_tokens, job.prefixes = _clamp_count(grant.prompt_tokens), grant.prefixes
                gpu.estimate_job(job)
                gpu.scheduler.queue.append(job)
            else:
                _check_deadline(reservation, reservation.pulled_at, grant.max_overrun_ms, now)
            job.is_granted = True
            gpu.advance_share_clock(now)
            gpu.jobs.append(job)
        finally:
            self._remove_reservation(reservation)
        return reservation

    def find_reservation(self, route: Route) -> Reservation | None:
        return self._reservations.get(route)

    def release_reservation(self, route: Route) -> None:
        if reservation := self._reservations.get(route):
            self._remove_reservation(reservation)

    def release_link(self, link: Link) -> None:
        self._grant_delays.pop(link, None)
        for route in [route for route in self._reservations if route[0] is link]:
            self.release_reservation(route)

    def drop_holds(self) -> None:
        """Free every held slot. Grants for those pulls are checked afresh."""
        self._expire_holds(math.inf)

    def remove_expired(self, now: float) -> None:
        self._expire_holds(now)
        for reservation in list(self._reservations.values()):
            if now > reservation.expires_at + LATE_GRANT_S:
                self._remove_reservation(reservation)

    def count_resources(self) -> dict[str, int]:
        return {
            "reservations": len(self._reservations),
            "holds": len(self._holds),
            "queued_reservations": len(self._queue),
            "used_slots": sum(sum(gpu.count_slots()) for gpu in self.gpus),
            "prefills": sum(len(gpu.scheduler.queue) for gpu in self.gpus),
            "streams": sum(len(gpu.scheduler.streams) for gpu in self.gpus),
        }

    def _try_pull(self, reservation: Reservation, now: float) -> Pull | None:
        gpu, job, message = reservation.gpu, reservation.job, reservation.message
        reservation.hold_wait_until = self._compute_hold_wait_end(reservation, now)
        if not self._has_capacity(reservation, now):
            return None
        if _is_waiting_work(reservation):
            if self._awaits_late_grant(reservation, now):
                return None
        elif self._delays_waiting_move(gpu, job, now) or self._excludes_tenants(gpu, job):
            return None
        if message.max_backlog_ms is not None:
            backlog_s = gpu.scheduler.predict_backlog_s(now, includes_holds=True) + job.prefill_s
            if backlog_s > message.max_backlog_ms / 1000:
                return None
        first_token_s: float | None = 0.0
        if not job.is_flex:
            requires_target = math.isfinite(reservation.hold_wait_until)
            first_token_s = gpu.scheduler.admit_job(job, now, requires_target=requires_target)
        if first_token_s is None:
            return None
        reservation.pulled_at, reservation.hold_wait_until = now, -math.inf
        reservation.expires_at = now + self._compute_hold_s(reservation, now)
        self._reservations[reservation.route] = reservation
        self._holds.append(reservation)
        states = self.get_states(now)
        state = states[gpu.index]
        is_full = state.used_slots + state.flex_slots >= state.allowed_slots
        displaces_flex = state.flex_slots > 0 and (is_full or not state.used_slots)
        return Pull(
            message.handle,
            convert_to_ms(first_token_s),
            job.done_tokens,
            states,
            preempts_flex=displaces_flex and not job.is_flex,
        )

    def _list_interactive_jobs(self, gpu: Gpu) -> list[Job]:
        jobs = [*gpu.jobs, *(hold.job for hold in self._holds if hold.gpu is gpu)]
        return [job for job in jobs if not job.is_flex]

    def _excludes_tenants(self, gpu: Gpu, job: Job) -> bool:
        """Return whether a further `job` of a tenant would leave others a slot without KV cache.

        Routers share only slots among the tenants.
        """
        others = self._list_interactive_jobs(gpu)
        is_further = bool(job.tenant_key) and any(j.tenant_key == job.tenant_key for j in others)
        return is_further and not gpu.has_memory([job, *others], keeps_slot=True)

    def _record_waiting_move(self, gpu: Gpu, job: Job, now: float) -> None:
        earlier, expires_at = self._waiting_moves.get(gpu, (job, now))
        is_largest = now >= expires_at or job.prompt_tokens >= earlier.prompt_tokens
        if is_largest and not gpu.has_memory([job, *self._list_interactive_jobs(gpu)]):
            self._waiting_moves[gpu] = job, now + _MOVE_LIFETIME_S

    def _delays_waiting_move(self, gpu: Gpu, job: Job, now: float) -> bool:
        """Return whether the new `job` would take KV cache that a moved request waits for.

        It does not while much larger jobs exclude that request by themselves.
        """
        moved, expires_at = self._waiting_moves.get(gpu, (job, now))
        if now >= expires_at:
            return False
        others = self._list_interactive_jobs(gpu)
        larger = [each for each in others if each.prompt_tokens > 2 * job.prompt_tokens]
        return gpu.has_memory([moved, *larger]) and not gpu.has_memory([moved, job, *others])

    def _awaits_late_grant(self, reservation: Reservation, now: float) -> bool:
        """Return whether its router still commits waiting work whose hold on the GPU has ended."""
        return any(
            other.route[0] is reservation.route[0] and _is_waiting_work(other)
            for other in self._reservations.values()
            if other.gpu is reservation.gpu
            and other.pulled_at is not None
            and now >= other.expires_at
        )

    def _compute_hold_s(self, reservation: Reservation, now: float) -> float:
        """Return how long `reservation` holds its slot.

        The grant of waiting work follows a commit, which a slow journal prolongs.
        """
        hold_s = min(max(reservation.message.hold_ms / 1000, MIN_HOLD_S), MAX_HOLD_S)
        delay_s, granted_at = self._grant_delays.get(reservation.route[0], (0.0, now))
        if _is_waiting_work(reservation) and now - granted_at < _GRANT_DELAY_LIFETIME_S:
            return max(hold_s, min(3 * delay_s, LATE_GRANT_S))
        return hold_s

    def _displace_waiting_holds(self, granted: Reservation, now: float) -> None:
        """Let a grant that has outlasted its hold take the slot of a later hold of waiting work.

        That hold's grant follows an equally slow commit, so otherwise neither would start.
        """
        if granted in self._holds:
            return
        priority = granted.message.priority
        for hold in sorted(self._holds, key=lambda each: each.gpu is not granted.gpu):
            if hold.message.priority is priority and not self._has_capacity(granted, now):
                self._remove_hold(hold)

    def _has_capacity(self, reservation: Reservation, now: float) -> bool:
        """Apply every rule of a pull except those about time. Its own hold does not count."""
        gpu, job = reservation.gpu, reservation.job
        if job.is_flex and (gpu.scheduler.queue or gpu.count_slots()[0]):
            return False
        holds = [hold for hold in self._holds if hold is not reservation]
        others = [*gpu.jobs, *(hold.job for hold in holds if hold.gpu is gpu)]
        if not can_share_gpu(job, others):
            return False
        if not gpu.has_memory([job, *(one for one in others if job.is_flex or not one.is_flex)]):
            return False
        if job.is_flex:
            is_held = any(hold.gpu is gpu for hold in holds)
            free_count = self._count_free_slots(gpu, holds, now, preempts_flex=False)
            return not is_held and free_count > len(gpu.jobs)
        # Once it has pulled, later and smaller tenants may take the slots that it left free.
        kept_slots = max(0, reservation.message.kept_slots) if reservation.pulled_at is None else 0
        holds = [hold for hold in holds if not hold.job.is_flex]
        return self._count_free_slots(gpu, holds, now) > kept_slots

    def _count_free_slots(
        self, gpu: Gpu, holds: Sequence[Reservation], now: float, *, preempts_flex: bool = True
    ) -> int:
        """Return the free slots of `gpu`.

        Flex slots count as free, unless a cancel would keep their power.
        """
        taken_count = gpu.count_slots()[0] + sum(hold.gpu is gpu for hold in holds)
        slot_limit = self._compute_slot_limits(holds, now, preempts_flex)[gpu.index]
        if preempts_flex and slot_limit < gpu.config.slots:
            taken_count += 0 if gpu.calls.can_free_power(gpu.config) else gpu.count_slots()[1]
        return slot_limit - taken_count

    def _compute_slot_limits(
        self, holds: Sequence[Reservation], now: float, preempts_flex: bool = True
    ) -> list[int]:
        """Return each GPU's slot limit.

        With `preempts_flex`, the power of flex work counts as spare.
        """
        slot_counts = []
        for gpu in self.gpus:
            used_slots, flex_slots = gpu.count_slots()
            slot_counts.append(min(gpu.config.slots, used_slots + flex_slots * (not preempts_flex)))
        for hold in holds:
            slot_counts[hold.gpu.index] += slot_counts[hold.gpu.index] < hold.gpu.config.slots
        slot_counts = self._add_hidden_work(slot_counts, now, includes_abandoned=False)
        budget_watts = min(self._lease.get_newest_watts(now), self.announced_watts)
        spare_watts = compute_spare_watts(self._engines, slot_counts, budget_watts)
        return [
            _compute_call_limit(gpu, slot_counts[gpu.index], spare_watts, now)
            if self.is_accepting
            and gpu.is_available(now)
            and not (self.trial and self.trial.should_yield(gpu, budget_watts, now))
            else 0
            for gpu in self.gpus
        ]

    def _add_hidden_work(
        self, slot_counts: list[int], now: float, *, includes_abandoned: bool
    ) -> list[int]:
        """Add hidden work to `slot_counts`.

        As for the watchdog, a model load or a hidden prefill makes a GPU draw for one slot.
        """
        total_counts = []
        for gpu, slot_count in zip(self.gpus, slot_counts, strict=True):
            hidden_count = gpu.calls.count_hidden_slots(now, includes_abandoned=includes_abandoned)
            abandoned_count = gpu.count_abandoned_slots(now) if slot_count or hidden_count else 0
            total_count = add_abandoned_slots(slot_count, abandoned_count, gpu.config.slots)
            total_counts.append(max(total_count, hidden_count))
        return total_counts

    def _classify_limit(self, gpu: Gpu, allowed_slots: int, now: float) -> SlotLimit:
        if allowed_slots >= gpu.config.slots:
            return SlotLimit.NONE
        if not self.is_accepting:
            return SlotLimit.PAUSE
        if not self._lease.is_in_force(now):
            return SlotLimit.PANEL
        # The watchdog may stop an engine that has no power, which is no failure of the engine.
        budget_watts = self._lease.get_newest_watts(now)
        spare_watts = compute_spare_watts(self._engines, [0] * len(self.gpus), budget_watts)
        if compute_slot_limit(gpu.config, 0, spare_watts) and not gpu.is_available(now):
            return SlotLimit.ENGINE
        return SlotLimit.POWER

    def _try_enqueue(self, reservation: Reservation, now: float) -> bool:
        """Queue `reservation` if it can wait.

        The next `pull_queued` declines one that it displaces.
        """
        priority, gpu = reservation.message.priority, reservation.gpu
        ahead_count = sum(o.gpu is gpu and o.message.priority <= priority for o in self._queue)
        if ahead_count >= MAX_QUEUE_LENGTH or not _can_wait(reservation, now):
            return False
        bisect.insort(self._queue, reservation, key=lambda other: other.message.priority)
        self._reservations[reservation.route] = reservation
        return True

    def _compute_hold_wait_end(self, reservation: Reservation, now: float) -> float:
        """Return the value of `hold_wait_until`, which is -infinity if no release would help."""
        gpu, job, message = reservation.gpu, reservation.job, reservation.message
        if job.is_flex or not any(hold.gpu is gpu for hold in self._holds):
            return -math.inf
        if gpu.count_slots()[0] + message.kept_slots >= self.get_allowed_slots(now)[gpu.index]:
            return -math.inf
        backlog_s = gpu.scheduler.predict_backlog_s(now, includes_holds=False) + job.prefill_s
        if message.max_backlog_ms is not None and backlog_s > message.max_backlog_ms / 1000:
            return -math.inf
        wait_until = min(job.target_at, job.deadline_at) - backlog_s
        return wait_until if now < wait_until else -math.inf

    def _expire_holds(self, now: float) -> None:
        for hold in self._holds[:]:
            if now >= hold.expires_at:
                self._remove_hold(hold)

    def _remove_hold(self, hold: Reservation) -> None:
        self._holds.remove(hold)
        if not hold.job.is_granted and hold.job in hold.gpu.scheduler.queue:
            hold.gpu.scheduler.queue.remove(hold.job)

    def _remove_reservation(self, reservation: Reservation) -> None:
        del self._reservations[reservation.route]
        if reservation.pulled_at is None:
            self._queue.remove(reservation)
        elif reservation in self._holds:
            self._remove_hold(reservation)


def _compute_call_limit(gpu: Gpu, slot_count: int, spare_watts: float, now: float) -> int:
    """Return how many calls `gpu` may have.

    Under a budget for the GPU's full power, abandoned work takes no slot.
    """
    slot_limit = compute_slot_limit(gpu.config, slot_count, spare_watts)
    if slot_limit >= gpu.config.slots:
        return slot_limit
    return max(0, slot_limit - gpu.count_abandoned_slots(now))


def _create_job(message: Reserve, now: float) -> Job:
    if message.priority is Priority.FLEX:
        return Job(0, (), tenant_key=FLEX_TENANT_KEY, is_flex=True, is_suspect=message.is_suspect)
    target_s = parameters.TARGET_FIRST_TOKEN_S
    if message.target_ms is not None:
        target_s = message.target_ms / 1000
    job = Job(
        _clamp_count(message.prompt_tokens),
        message.prefixes,
        target_at=now + target_s,
        deadline_at=now + message.time_left_ms / 1000,
        tenant_key=message.tenant_key,
        is_moved=message.priority is Priority.ACCEPTED,
        is_suspect=message.is_suspect,
        crashes=message.crashes,
    )
    if is_isolated(job):
        job.target_at = job.deadline_at  # It follows the queued prefills, and none overtakes it.
    return job


def _check_deadline(
    reservation: Reservation, pulled_at: float, max_overrun_ms: int | None, now: float
) -> None:
    """Raise `GrantRejectedError` unless the job is in its GPU's queue and can be on time."""
    scheduler, job = reservation.gpu.scheduler, reservation.job
    if max_overrun_ms is not None:
        job.start_deadline_at = job.deadline_at + max_overrun_ms / 1000
    # The router has allowed for a round trip within the hold; only time beyond it is lost.
    # Moved work has no deadline, and its next grant would wait for the same slow commit.
    held_until = now if job.is_moved else min(now, reservation.expires_at)
    extension_s = held_until - pulled_at + _GRANT_TOLERANCE_S
    time_left_s = job.deadline_at + extension_s - now
    first_token_s: float | None
    if job in scheduler.queue:
        first_token_s = scheduler.predict_granted_s(job, now)
    else:
        job.target_at += extension_s
        job.deadline_at += extension_s
        first_token_s = scheduler.admit_job(job, now)
    if first_token_s is None or first_token_s > time_left_s:
        raise GrantRejectedError(f"the first token needs more than the {time_left_s:.2f} s left")
    if now + first_token_s - job.prefill_s > job.start_deadline_at:
        scheduler.remove_job(job, now)
        raise GrantRejectedError(f"the start would exceed max_overrun_ms of {max_overrun_ms}")


def _is_waiting_work(reservation: Reservation) -> bool:
    return reservation.message.priority in (Priority.ACCEPTED, Priority.FLEX)


def _can_wait(reservation: Reservation, now: float) -> bool:
    latest_start_at = reservation.job.deadline_at - reservation.job.prefill_s
    return now < latest_start_at and now < max(reservation.expires_at, reservation.hold_wait_until)


def _clamp_count(count: int) -> int:
    return min(max(0, count), MAX_COUNT)
