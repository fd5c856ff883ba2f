"""A holder's state of one spend limit: its lease, and the requests that the metros do not count."""

import math

import msgspec

from hearthline.router.limits.leases import (
    DEFAULT_OUTPUT_TOKENS,
    FIRST_SHARE,
    Holding,
    Lease,
    Report,
    Settlement,
    SpendReport,
)
from hearthline.router.limits.quotas import Quota

LEASE_DURATION_S = 20.0
"""The time after a report for which its lease is usable."""

_NEAR_LIMIT_SHARE = 0.9
"""From this share of the limit on, a request reserves the highest count of its prompt."""
_MAX_UNREAD_SHARE = 0.05
"""An answer without a client or a key completes only while at most this share is unbilled."""
_LOW_USE_SHARE = 0.5
_LOW_USE_IDLE_TIMEOUT_S = 5.0
"""Below that share of the limit, a first allowance suffices, and costs no renewals."""
_RISE_WEIGHT, _FALL_WEIGHT = 0.2, 0.05
_MAX_PERIOD_COUNT = 64
"""While no period is settled, the oldest ones beyond this count are merged."""


def compute_first_allowances(limit: float, hint: int) -> float:
    """Return what all metros together may reserve without a lease. `hint` is the registry's cost.

    A coordinator never leases this amount.
    """
    return max(0, math.floor(FIRST_SHARE * (limit - hint)))


class _Period(msgspec.Struct, gc=False):
    cost: int = 0
    reservations: dict[int, int] = {}
    """The part of `cost` of each request without an outcome, by reservation ID."""


class SpendHolding(Holding):
    __slots__ = (
        "_excess_cost",
        "_holding_id",
        "_known_cost",
        "_mean_tokens",
        "_needs_lease",
        "_periods",
        "_reported_at",
        "_reported_costs",
        "_reported_excess",
        "_sequence",
        "_usable_until",
        "finished_costs",
        "running_costs",
        "settlement",
    )

    def __init__(self, quota: Quota, month: int, holding_id: int, max_allowance: float) -> None:
        """`max_allowance` is what an earlier holding of `quota` has left."""
        super().__init__(quota, month)
        self.settlement = Settlement()
        self._balance = max_allowance
        self._holding_id = holding_id
        self._periods: dict[int, _Period] = {}
        self._reported_costs: dict[int, int] = {}
        self._excess_cost, self._reported_excess, self._mean_tokens = 0, 0, 0.0
        self._sequence = 0
        self._needs_lease = False
        """As in the last report. Without it, a reply only gives the fleet's use."""
        self._reported_at = self._usable_until = -math.inf
        self._known_cost = 0
        self.running_costs: dict[int, int] = {}
        self.finished_costs: dict[int, int] = {}
        """Both are for the next `SpendReport`."""

    @property
    def is_running_out(self) -> bool:
        has_changed = self.report.used < 0 or (self.report.used > 0 and not self._needs_lease)
        return super().is_running_out or has_changed or self._excess_cost > 0

    @property
    def needs_early_renewal(self) -> bool:
        """An ample first allowance waits for the tick, whose renewals share a journal write."""
        amount = self.lease.amount
        return self._balance < amount / 2 if amount > 0 else self.lease.is_provisional

    def is_dispensable(self, now: float) -> bool:
        """Return whether the lease and the mean output can be dropped before `IDLE_TIMEOUT_S`."""
        return (
            now > self.offered_at + _LOW_USE_IDLE_TIMEOUT_S
            and self.lease.used + self.report.used < _LOW_USE_SHARE * (self._limit or 0)
            and not self.lease.is_provisional
            and self.estimate_output_tokens() == DEFAULT_OUTPUT_TOKENS
            and not any(each.reservations for each in self._periods.values())
        )

    def is_lease_due(self, amount: float) -> bool:
        is_below_limit = self.lease.used + self.report.used + amount <= (self._limit or 0)
        return self.needs_early_renewal and is_below_limit

    def is_near_limit(self, limit: float) -> bool:
        return self.lease.used + self.report.used >= _NEAR_LIMIT_SHARE * limit

    def has_room_for_unread_answer(self, limit: float) -> bool:
        unbilled_cost = self.lease.used + self.report.used - self.lease.billed
        return bool(self.lease.settlement) and unbilled_cost <= _MAX_UNREAD_SHARE * limit

    def estimate_output_tokens(self) -> int:
        return max(DEFAULT_OUTPUT_TOKENS, math.ceil(2 * self._mean_tokens))

    def add_output(self, token_count: int) -> None:
        """Update the mean output. It rises faster than it falls, as short outputs finish first."""
        weight = _RISE_WEIGHT if token_count > self._mean_tokens else _FALL_WEIGHT
        self._mean_tokens += weight * (token_count - self._mean_tokens)

    def take_known_cost(self) -> int:
        """Return the last lease's `known_cost` once, and then 0, because a stop can lower it."""
        cost, self._known_cost = self._known_cost, 0
        return cost

    def set_excess_cost(self, cost: int) -> None:
        """Set what this router's running requests hold beyond their reservations at any holder."""
        self.report.used += cost - self._excess_cost
        self._balance -= cost - self._excess_cost
        self._excess_cost = cost

    def finish_excess_cost(self, predicted_cost: int, period: int, cost: int) -> None:
        """Replace one request's part of the excess cost with its final `cost`."""
        self.set_excess_cost(max(0, self._excess_cost - predicted_cost))
        if cost:
            self._add_cost(self._periods.setdefault(period, _Period()), cost)

    def prepare_offer(self, limit: float, metro_count: int, billed: int, now: float) -> None:
        self.offered_at = now
        if limit != self._limit:
            self._balance += limit - (self._limit or limit)
            self._limit, self._usable_until = limit, -math.inf
        if now >= self._usable_until:
            allowance = compute_first_allowances(limit, billed) / metro_count
            self._balance = min(self._balance, allowance)
            used = max(billed, self.lease.used)
            # The registry's cost includes reservations, which may exceed a limit that was lowered.
            has_recent_lease = now < self._leased_at + LEASE_DURATION_S
            billed = max(0 if has_recent_lease else billed, self.lease.billed)
            self.lease = Lease(self._balance, 0, 0, used, 0, (0, 0), 0, billed, True)

    def start_month(self, month: int) -> None:
        """Return to a first allowance. Unfinished requests still count in the new month."""
        self.month, self.settlement, self._known_cost = month, Settlement(), 0
        self.lease = Lease(0, 0, 0, 0, 0, (0, 0), 0, 0, True)
        self._balance, self._usable_until = math.inf, -math.inf

    def add_reservation(self, period: int, reservation_id: int, cost: int) -> None:
        entry = self._periods.setdefault(period, _Period())
        entry.reservations[reservation_id] = cost
        self._add_cost(entry, cost)
        if len(self._periods) > _MAX_PERIOD_COUNT:
            oldest = self._periods.pop(min(self._periods))
            entry = self._periods[min(self._periods)]
            entry.cost += oldest.cost
            entry.reservations |= {key: each for key, each in oldest.reservations.items() if each}

    def set_cost(self, period: int, reservation_id: int, cost: int | None) -> None:
        """Replace a reservation with its request's `cost`, unless the metros count it already.

        None is a refund. After a 503 the request may exist, so a cost can still follow.
        """
        period = min((each for each in self._periods if each >= period), default=0)
        if (entry := self._periods.get(period)) and reservation_id in entry.reservations:
            self._add_cost(entry, (cost or 0) - entry.reservations.pop(reservation_id))
            if cost is None:
                entry.reservations[reservation_id] = 0

    def release_lease(self) -> float:
        """Give up the lease with the next report, and return its balance."""
        balance, self._balance, self._limit = self._balance, 0.0, None
        return balance

    def take_report(self, now: float) -> Report:
        report = super().take_report(now)
        self._sequence, self._reported_at = self._sequence + 1, now
        self._reported_excess, self._needs_lease = self._excess_cost, report.needs_lease
        self._reported_costs = {period: each.cost for period, each in self._periods.items()}
        balance = self._balance if math.isfinite(self._balance) else 0.0
        report.spend = SpendReport(
            self._holding_id,
            self._sequence,
            self._reported_costs,
            balance,
            self.settlement,
            self._excess_cost,
            sum(sum(each.reservations.values()) for each in self._periods.values()),
            self.running_costs,
            self.finished_costs,
        )
        self.running_costs, self.finished_costs = {}, {}
        return report

    def set_lease(self, lease: Lease, now: float) -> None:
        settlement = lease.settlement or Settlement(self.month)
        if settlement.month != self.month:  # One of the two clocks has not reached the new month.
            return
        self.lease, self._leased_at, self._known_cost = lease, now, lease.known_cost
        if self._needs_lease:
            self._usable_until = self._reported_at + LEASE_DURATION_S
            reported = sum(e for p, e in self._reported_costs.items() if p >= settlement.period)
            held = sum(each.cost for p, each in self._periods.items() if p >= settlement.period)
            excess_change = self._excess_cost - self._reported_excess
            self._balance = lease.amount + reported - held - excess_change
        if settlement.period >= self.settlement.period:
            self.settlement = settlement
            self._periods = {p: each for p, each in self._periods.items() if p >= settlement.period}

    def _add_cost(self, entry: _Period, cost: int) -> None:
        entry.cost += cost
        self.report.used += cost
        self._balance -= cost
