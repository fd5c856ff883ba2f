"""The coordinator's state of one spend limit. See journal/spend-limits.md.

A request counts in exactly one of two sums, by the period of its reservation:

| Reserved                   | Counted by                                                  |
|----------------------------|-------------------------------------------------------------|
| Before `Settlement.period` | The metros: usage records, open bills and journal records   |
| Later                      | Its holder: its reservation, and after its outcome its cost |

What a request costs beyond its reservation belongs to its owner, and to the period of its outcome.
These sums, the holders' unused leases and the first allowances together never exceed the limit.
"""

import math
from collections.abc import Mapping, Sequence

import msgspec
from msgspec.structs import replace

from hearthline.billing.spend import MetroCosts, get_period, sum_costs
from hearthline.router.limits.known_costs import KnownCosts
from hearthline.router.limits.leases import Lease, Report, Settlement, SpendReport
from hearthline.router.limits.spend_holding import LEASE_DURATION_S, compute_first_allowances

_LEASED_SHARE = 1 / 3
"""The share of the remainder that is leased. A failed holder's part is unusable for about 80 s."""
_IDLE_SHARE = 0.15
"""The share of the remainder that is leased without any demand."""
_KEPT_SHARE = 0.5
"""The share of the remainder that a growing lease leaves, or else of what is not leased."""
_TOLERANCE = 0.25
"""A lease that is this close to its target stays, which saves a write to the journal."""
_END_MARGIN_S = 10.0
"""Added to a lease's end, so that not every renewal needs a write."""
_DEMAND_TIME_CONSTANT_S = 3.0
_EXPIRED_HOLDERS, _UNKNOWN_HOLDERS = "expired", "unknown"


class _Holder(msgspec.Struct, array_like=True, gc=False):
    costs: dict[int, int]
    """As `SpendReport.costs`."""
    balance: float
    """The most that it can have reserved since that report."""
    end_period: int
    """Its lease is unusable from this period on."""
    sequence: int = 0
    demand: float = 0.0
    """The offered amounts, which decay with time."""
    has_lease: bool = True
    """False if it only reports running requests' costs, or has returned its lease."""
    refundable_cost: float = math.inf


class SpendState(msgspec.Struct, omit_defaults=True):
    """What the journal stores. It is written before a lease grows."""

    settlement: Settlement
    holders: dict[str, _Holder] = {}
    is_known: bool = False
    """False until it is known what the month has cost so far. No lease is granted before."""
    metros: list[str] = []
    """Every metro that may have costs, also one that has since been removed."""
    absent_metros: list[str] = []
    """Those that the last settlement did without."""
    absent_costs: MetroCosts = MetroCosts()
    """The sum of their costs."""
    own_hint: int = 0
    """The last cost that this ledger gave the registry, if that included reservations."""


class SpendLedger:
    def __init__(self, state: SpendState, revision: int, now: float) -> None:
        self.state = state
        self.revision = revision
        """The revision of `state` in the journal."""
        self.needs_write = False
        self.has_settled = False
        """Whether a poll since its creation was complete."""
        self.has_changed_limit = False
        """Whether the logs may still get the costs of requests from before the limit."""
        self.has_excess = False
        """Whether an output has outgrown its reservation. Until then, no request is ended."""
        self.known_costs = KnownCosts()
        self.created_at = self.reported_at = now
        self.polled_at = self.hinted_at = -math.inf
        self._polled_total = 0
        """A lower bound on `get_used`, which also has the requests that no holder has reported."""
        self._known_total = self._answer_count = self._first_hint = 0
        self._decayed_at = now

    def get_used(self) -> float:
        """Return the highest cost that the month's admitted requests can have."""
        return max(self._sum_reported_costs(), self._polled_total, self._known_total)

    def compute_known_cost(self, now: float) -> int:
        """Return the least cost that the month will have. No lease is granted for it."""
        self._known_total = self.known_costs.compute_total(now)
        return self._known_total

    def sum_expired_leases(self, wall_time: float) -> float:
        """Return what failed holders may have reserved. It counts as spent until it is settled."""
        holders, period = self.state.holders.values(), get_period(wall_time)
        return sum(max(0.0, each.balance) for each in holders if each.end_period <= period)

    def renew_lease(
        self, name: str, report: Report, limit: float, hint: int, now: float, wall_time: float
    ) -> Lease | None:
        """Record `report`, and return the holder's new lease. `hint` is the registry's cost."""
        state, spend = self.state, report.spend or self._convert_report(name, report, wall_time)
        name, self.reported_at = f"{name} {spend.holding_id}", now
        is_new, earlier_used = name not in state.holders, self._sum_reported_costs()
        if not (holder := self._add_report(name, spend, wall_time)):
            return None
        self.needs_write |= holder.has_lease != report.needs_lease
        holder.has_lease = report.needs_lease
        holder.refundable_cost = spend.refundable_cost if holder.has_lease else 0
        if is_new and report.known_used and spend.settlement.month == state.settlement.month:
            self._continue_from(max(earlier_used, report.known_used) + report.used, wall_time)
        self._add_demand(holder, report.offered, now)
        self.known_costs.add_report(spend.running_costs, spend.finished_costs, now)
        self.has_excess |= spend.excess_cost > 0
        known_cost = self.compute_known_cost(now) * self.has_excess
        if not state.is_known:
            return None
        amount = (
            self._grant_amount(holder, spend, limit, hint, wall_time) if holder.has_lease else 0
        )
        used, settlement = self.get_used(), state.settlement
        return Lease(
            amount, 0, 0, used, 0, (0, 0), 0, settlement.billed, False, settlement, known_cost
        )

    def _grant_amount(
        self, holder: _Holder, spend: SpendReport, limit: float, hint: int, wall_time: float
    ) -> float:
        period = get_period(wall_time)
        others = [each for each in self.state.holders.values() if each is not holder]
        remainder = limit - compute_first_allowances(limit, hint) - self.get_used()
        amount = remainder - sum(max(0.0, each.balance) for each in others)
        active = [holder, *(each for each in others if each.has_lease and each.end_period > period)]
        remainder -= self.sum_expired_leases(wall_time)
        share, demand = 1 / len(active), sum(each.demand for each in active)
        share = (share + holder.demand / demand) / 2 if demand > 1e-9 else share
        needed = max(holder.demand, _IDLE_SHARE * remainder / len(active))
        target = max(0.0, min(needed, _LEASED_SHARE * share * remainder))
        is_close = abs(spend.balance - target) <= _TOLERANCE * target
        if amount > max(0.0, spend.balance):
            # The others shrink only at their renewals, so further holders need some of the rest.
            amount = max(spend.balance, amount - _KEPT_SHARE * remainder, _KEPT_SHARE * amount)
        # A negative amount keeps the end of a large reservation from freeing more than remains.
        amount = min(amount, spend.balance if is_close else target)
        self.needs_write |= amount > spend.balance
        holder.balance = max(amount, spend.balance)  # The reply may be lost.
        return amount

    def add_lower_bound(
        self, period: int, costs: Sequence[MetroCosts], hint: int, limit: float
    ) -> None:
        """Record a poll that cannot settle a period. `hint` is 0 if every metro has answered."""
        state, polled = self.state, sum_costs([*costs, self.state.absent_costs])
        cost = state.settlement.cost
        if not state.is_known:
            self._first_hint = hint
        if not state.settlement.period:
            # Once the holders have old periods, the metros' costs would count those again.
            is_update = len(costs) == self._answer_count and not self._sum_held_costs(period)
            if is_update or len(costs) > self._answer_count:
                self._answer_count, cost = len(costs), polled.settled
            cost = max(cost, self._first_hint) if hint else cost
        reached_cost = hint if limit <= hint != state.own_hint else 0
        billed = max(state.settlement.billed, polled.billed, reached_cost)
        self._set_settlement(replace(state.settlement, cost=cost, billed=billed))
        self._polled_total = polled.total

    def settle_period(
        self, period: int, costs: Mapping[str, MetroCosts], metros: list[str], hint: int
    ) -> None:
        """Replace the holders' count of the requests before `period` with the metros' `costs`.

        Those of `metros` that `costs` lacks keep all that the others do not account for.
        """
        state, polled = self.state, sum_costs(costs.values())
        if period < state.settlement.period:
            return
        state.metros = list(dict.fromkeys([*state.metros, *metros]))
        absent_metros = [each for each in state.metros if each not in costs]
        if not absent_metros:
            state.absent_costs = MetroCosts()
        elif absent_metros != state.absent_metros:
            hint = self._first_hint if hint == state.own_hint else hint
            cost = max(
                state.settlement.cost + self._sum_held_costs(period),
                0 if state.settlement.period else hint,
            )
            billed = max(0, state.settlement.billed - polled.billed)
            cost = max(billed, cost - polled.settled)
            state.absent_costs = MetroCosts(billed, cost, cost)
        state.absent_metros, state.is_known, self.has_settled = absent_metros, True, True
        polled = sum_costs([polled, state.absent_costs])
        self._set_settlement(
            Settlement(state.settlement.month, period, polled.settled, polled.billed)
        )
        self._polled_total = polled.total

    def merge_expired_holders(self, wall_time: float) -> None:
        """Bound the number of holders while no period can be settled."""
        holders, period = self.state.holders, get_period(wall_time - 3 * LEASE_DURATION_S)
        if len(names := [name for name, each in holders.items() if each.end_period < period]) > 1:
            expired = [holders.pop(name) for name in names]
            end_period = max(each.end_period for each in expired)
            costs = {end_period - 1: sum(sum(each.costs.values()) for each in expired)}
            balance = sum(max(0.0, each.balance) for each in expired)
            holders[_EXPIRED_HOLDERS] = _Holder(costs, balance, end_period)

    def _convert_report(self, name: str, report: Report, wall_time: float) -> SpendReport:
        """Return the state of a holder of release 0.9.0, which reports only its new use."""
        holder, period = self.state.holders.get(f"{name} 0"), get_period(wall_time)
        costs = dict(holder.costs) if holder else {}
        costs[period] = costs.get(period, 0) + round(report.used)
        return SpendReport(costs=costs)

    def _add_report(self, name: str, report: SpendReport, wall_time: float) -> _Holder | None:
        """Return None for a report that a later one has overtaken."""
        state, known = self.state, report.settlement
        if known.month == state.settlement.month and known.period > state.settlement.period:
            state.is_known, state.absent_metros, state.absent_costs = True, [], MetroCosts()
            self._set_settlement(replace(known, billed=max(known.billed, state.settlement.billed)))
        holder = state.holders.setdefault(name, _Holder({}, 0.0, 0))
        if report.sequence < holder.sequence:
            return None
        holder.costs = {p: cost for p, cost in report.costs.items() if p >= state.settlement.period}
        if report.excess_cost:
            period = get_period(wall_time)
            holder.costs[period] = holder.costs.get(period, 0) + report.excess_cost
        self.needs_write |= report.balance < min(0.0, holder.balance)
        holder.balance, holder.sequence = report.balance, report.sequence
        if holder.end_period <= get_period(wall_time + LEASE_DURATION_S):
            holder.end_period = 1 + get_period(wall_time + LEASE_DURATION_S + _END_MARGIN_S)
            self.needs_write = True
        return holder

    def _continue_from(self, used: float, wall_time: float) -> None:
        """Count the part of another coordinator's `used` whose holders have not reported here."""
        state, period = self.state, get_period(wall_time)
        state.holders.pop(_UNKNOWN_HOLDERS, None)
        if (cost := math.ceil(used - self._sum_reported_costs())) > 0:
            state.holders[_UNKNOWN_HOLDERS] = _Holder({period - 1: cost}, 0.0, period)
        state.is_known = True

    def _sum_reported_costs(self) -> int:
        holders = self.state.holders.values()
        return self.state.settlement.cost + sum(sum(each.costs.values()) for each in holders)

    def _sum_held_costs(self, end_period: int) -> int:
        holders = self.state.holders.values()
        return sum(cost for each in holders for p, cost in each.costs.items() if p < end_period)

    def _add_demand(self, holder: _Holder, offered: float, now: float) -> None:
        decay, self._decayed_at = math.exp((self._decayed_at - now) / _DEMAND_TIME_CONSTANT_S), now
        for each in self.state.holders.values():
            each.demand *= decay
        holder.demand += offered

    def _set_settlement(self, settlement: Settlement) -> None:
        """Set `settlement`, and remove what it includes from the holders.

        A holder may have used a finished request's reservation again without reporting that, so
        until its next report, the refundable amounts move to its balance.
        """
        state, period = self.state, settlement.period
        self.needs_write |= settlement != state.settlement
        state.settlement = settlement
        state.holders = {k: each for k, each in state.holders.items() if each.end_period > period}
        for holder in state.holders.values():
            for each in [each for each in holder.costs if each < period]:
                cost = min(holder.costs.pop(each), holder.refundable_cost)
                holder.balance += cost
                holder.refundable_cost -= cost
