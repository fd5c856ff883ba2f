"""The slot ledger: which reservations may pull, and which grants may start.

Invariants:
- On each GPU, used and held slots together never exceed its slots.
- A hold or a start fits the newest power lease, together with all used and held slots of the home.
- A reservation is pulled at most once, and a pull is granted at most once.
"""

import bisect
import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import TypeAlias

from hearthline.node.gpu import Gpu
from hearthline.node.power import PowerLease, compute_slot_limit, compute_spare_watts
from hearthline.node.prediction import Prefill
from hearthline.protocol.errors import ProtocolError
from hearthline.protocol.link import Link
from hearthline.protocol.messages import MAX_COUNT, Decline, GpuState, Priority, Pull, Reserve

MIN_HOLD_S = 0.02
MAX_HOLD_S = 2.0
MAX_QUEUE_LENGTH = 64
"""Per GPU. When it is full, a reservation displaces only one of a lower priority."""
LATE_GRANT_S = 10.0
"""How long after the end of its hold a pull can still be granted."""

_GRANT_TOLERANCE_S = 0.1
"""A rejection costs the router about this long, so a smaller overrun is accepted."""
_SURPLUS_HEADROOM_SHARE = 0.1
_SURPLUS_HEADROOM_DURATION_S = 1.5
"""A GPU keeps its headroom only this long after a grant took its last slot."""
_SURPLUS_MAX_BACKLOG_S = 0.2

Route: TypeAlias = tuple[Link, int]
"""A link and a handle on it."""


@dataclass(slots=True, eq=False)
class Reservation:
    route: Route
    gpu: Gpu
    priority: Priority
    prefill: Prefill
    hold_s: float
    deadline_at: float
    expires_at: float
    """The end of its time in the queue or, once it has pulled, of its hold."""
    pulled_at: float | None = None
    is_behind_holds: bool = False
    """Then it stays queued beyond `expires_at`, since most holds are released."""


class SlotLedger:
    def __init__(self, gpus: Sequence[Gpu], lease: PowerLease) -> None:
        self.gpus = gpus
        self.has_buffer_space = True
        self._engines = [gpu.config for gpu in gpus]
        self._lease = lease
        self._reservations: dict[Route, Reservation] = {}
        self._holds: list[Reservation] = []
        self._queue: list[Reservation] = []
        self._filled_at = dict.fromkeys(self.gpus, -math.inf)

    def get_allowed_slots(self, now: float) -> list[int]:
        """Return each GPU's limit, given what the other GPUs draw now."""
        used_slots = [gpu.used_slots for gpu in self.gpus]
        spare_watts = self._compute_spare_watts(used_slots, now)
        return [
            compute_slot_limit(gpu.config, gpu.used_slots, spare_watts)
            if self.has_buffer_space and gpu.is_available(now)
            else 0
            for gpu in self.gpus
        ]

    def get_states(self, now: float) -> list[GpuState]:
        return [
            GpuState(
                gpu.used_slots,
                allowed_slots,
                _convert_to_ms(gpu.predictor.predict_backlog_s(now)),
                gpu.predictor.prefill_rate.get_tokens_per_s(),
                gpu.predictor.decode_rate.get_tokens_per_s(),
            )
            for gpu, allowed_slots in zip(self.gpus, self.get_allowed_slots(now), strict=True)
        ]

    def reserve_slot(
        self, link: Link, message: Reserve, priority: Priority, now: float
    ) -> Pull | Decline:
        """Answer a reservation. Call `pull_queued` first, so that it cannot pass the queue."""
        route = (link, message.handle)
        if not 0 <= message.gpu_index < len(self.gpus):
            raise ProtocolError(f"gpu_index {message.gpu_index} is not below {len(self.gpus)}")
        if route in self._reservations:
            raise ProtocolError(f"handle {message.handle} is already reserved")
        gpu = self.gpus[message.gpu_index]
        reservation = Reservation(
            route,
            gpu,
            priority,
            gpu.predictor.estimate_prefill(max(0, message.prompt_tokens), message.prefixes),
            hold_s=min(max(message.hold_ms / 1000, MIN_HOLD_S), MAX_HOLD_S),
            deadline_at=now + message.time_left_ms / 1000,
            expires_at=now + message.queue_ms / 1000,
        )
        self._expire_holds(now)
        if pull := self._try_pull(reservation, now):
            return pull
        states = self.get_states(now)
        allowed_slots = states[gpu.index].allowed_slots
        reservation.is_behind_holds = self._is_contended(gpu, allowed_slots)
        is_queued = allowed_slots > 0 and self._try_enqueue(reservation, now)
        return Decline(message.handle, is_queued, states)

    def pull_queued(self, now: float) -> list[tuple[Link, Pull | Decline]]:
        """Return the pulls of queued reservations that fit, and declines of those that ended."""
        if not self._queue:
            return []
        self._expire_holds(now)
        allowed_slots = self.get_allowed_slots(now)
        replies: list[tuple[Link, Pull | Decline]] = []
        for reservation in list(self._queue):
            (link, handle), gpu = reservation.route, reservation.gpu
            if _can_wait(reservation, now) and (pull := self._try_pull(reservation, now)):
                self._queue.remove(reservation)
                replies.append((link, pull))
                continue
            reservation.is_behind_holds = self._is_contended(gpu, allowed_slots[gpu.index])
            if not _can_wait(reservation, now):
                self._remove_reservation(reservation)
                replies.append((link, Decline(handle, False, self.get_states(now))))
        return replies

    def get_next_pull_time(self) -> float:
        """Return when a hold's expiry could let a queued reservation pull, or infinity."""
        if not self._queue:
            return math.inf
        return min((hold.expires_at for hold in self._holds), default=math.inf)

    def consume_pull(
        self, route: Route, max_overrun_ms: int | None, now: float
    ) -> Reservation | None:
        """Return the reservation if its grant may start now. The pull is spent either way."""
        self._expire_holds(now)
        reservation = self._reservations.get(route)
        if reservation is None:
            return None
        self._remove_reservation(reservation)
        free_slots = self._count_free_slots(reservation.gpu, now)
        if reservation.pulled_at is None or not free_slots:
            return None
        if max_overrun_ms is not None and now > reservation.deadline_at + max_overrun_ms / 1000:
            return None
        if free_slots == 1:
            self._filled_at[reservation.gpu] = now
        # The router has allowed for a round trip within the hold; only time beyond it is lost.
        lost_s = max(0.0, now - reservation.expires_at)
        limit_s = reservation.deadline_at - reservation.pulled_at - lost_s + _GRANT_TOLERANCE_S
        predicted_s = reservation.gpu.predictor.predict_first_token_s(reservation.prefill, 0, now)
        return reservation if predicted_s <= limit_s else None

    def release_reservation(self, route: Route) -> None:
        if reservation := self._reservations.get(route):
            self._remove_reservation(reservation)

    def release_link(self, link: Link) -> None:
        for route in [route for route in self._reservations if route[0] is link]:
            self.release_reservation(route)

    def drop_holds(self) -> None:
        """Free every held slot. Grants for those pulls are checked afresh."""
        self._holds.clear()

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
            "used_slots": sum(gpu.used_slots for gpu in self.gpus),
            "prefills": sum(gpu.predictor.count_prefills() for gpu in self.gpus),
        }

    def _try_pull(self, reservation: Reservation, now: float) -> Pull | None:
        gpu, prefill = reservation.gpu, reservation.prefill
        free_slots = self._count_free_slots(gpu, now)
        if not free_slots:
            return None
        if reservation.priority is Priority.SURPLUS and not self._has_headroom(
            gpu, free_slots, now
        ):
            return None
        held_s, deadline_at = 0.0, reservation.deadline_at
        for hold in self._holds:
            if hold.gpu is gpu:
                held_s += hold.prefill.predicted_s
                # This grant may overtake that one, which must then still be on time.
                if now + hold.prefill.predicted_s < hold.deadline_at:
                    deadline_at = min(deadline_at, hold.deadline_at)
        first_token_s = gpu.predictor.predict_first_token_s(prefill, held_s, now)
        if now + first_token_s > deadline_at:
            return None
        reservation.pulled_at = now
        reservation.expires_at = now + reservation.hold_s
        self._reservations[reservation.route] = reservation
        self._holds.append(reservation)
        cached_tokens = min(prefill.cached_tokens, MAX_COUNT)
        return Pull(
            reservation.route[1], _convert_to_ms(first_token_s), cached_tokens, self.get_states(now)
        )

    def _try_enqueue(self, reservation: Reservation, now: float) -> bool:
        if not _can_wait(reservation, now):
            return False
        queued = [other for other in self._queue if other.gpu is reservation.gpu]
        if len(queued) >= MAX_QUEUE_LENGTH:
            if queued[-1].priority <= reservation.priority:
                return False
            self._remove_reservation(queued[-1])
        bisect.insort(self._queue, reservation, key=lambda other: other.priority)
        self._reservations[reservation.route] = reservation
        return True

    def _is_contended(self, gpu: Gpu, allowed_slots: int) -> bool:
        return gpu.used_slots < allowed_slots and any(hold.gpu is gpu for hold in self._holds)

    def _count_free_slots(self, gpu: Gpu, now: float) -> int:
        if not (self.has_buffer_space and gpu.is_available(now)):
            return 0
        taken_slots = [other.used_slots for other in self.gpus]
        for hold in self._holds:
            taken_slots[hold.gpu.index] += 1
        spare_watts = self._compute_spare_watts(taken_slots, now)
        taken_count = taken_slots[gpu.index]
        return max(0, compute_slot_limit(gpu.config, taken_count, spare_watts) - taken_count)

    def _has_headroom(self, gpu: Gpu, free_slots: int, now: float) -> bool:
        kept_slots = 0
        if now - self._filled_at[gpu] < _SURPLUS_HEADROOM_DURATION_S:
            kept_slots = math.ceil(self.get_allowed_slots(now)[gpu.index] * _SURPLUS_HEADROOM_SHARE)
        backlog_s = gpu.predictor.predict_backlog_s(now)
        return free_slots > kept_slots and backlog_s <= _SURPLUS_MAX_BACKLOG_S

    def _compute_spare_watts(self, slot_counts: list[int], now: float) -> float:
        return compute_spare_watts(self._engines, slot_counts, self._lease.get_newest_watts(now))

    def _expire_holds(self, now: float) -> None:
        if self._holds:
            self._holds = [hold for hold in self._holds if now < hold.expires_at]

    def _remove_reservation(self, reservation: Reservation) -> None:
        del self._reservations[reservation.route]
        container = self._queue if reservation.pulled_at is None else self._holds
        if reservation in container:
            container.remove(reservation)


def _can_wait(reservation: Reservation, now: float) -> bool:
    latest_start_at = reservation.deadline_at - reservation.prefill.predicted_s
    return now < latest_start_at and (reservation.is_behind_holds or now < reservation.expires_at)


def _convert_to_ms(duration_s: float) -> int:
    return min(int(duration_s * 1000), MAX_COUNT)
