"""The lease protocol: a holder's `Holding` reports to the coordinator's `Ledger` of one quota."""

import math

import msgspec

from hearthline.router.limits.counters import WINDOW_S, Bucket, Counter, Window
from hearthline.router.limits.quotas import Quota, Unit

DEFAULT_OUTPUT_TOKENS = 256
"""What a request reserves of a limit on tokens until the mean output of its quota is known."""
MAX_BATCH_COUNT = 5000
"""The limit on the quotas in one call."""
MAX_RENEWAL_INTERVAL_S = 2.0
HOLDER_TIMEOUT_S = 5.0
IDLE_TIMEOUT_S = 120.0

FIRST_SHARE = 0.1
"""The share of a limit that all metros together may use without a lease."""
FIRST_LEASE_TIMEOUT_S = 0.3
"""After this time without a lease, a metro may use its fraction of a whole limit per minute."""

_FIRST_REPORTS_S = 0.5
"""The time in which other metros may be using their first allowances without having reported."""
_BUCKET_SLACK_S = 1.5
"""Further refill that a ledger keeps, because reports come late and small shares go unused."""
_DEMAND_TIME_CONSTANT_S = 3.0
_PREDICTION_AGE_PER_HOLDER_S = 0.001
"""Keeps the cost of a round of renewals from growing with the square of the holders."""
_OUTPUT_SAMPLE_COUNT = 50
_MIN_FINISHED_SHARE = 0.9
"""Short outputs finish first, so their mean is too low until most requests have finished."""
_MAX_LEASE_AGE_S = 30.0


class Settlement(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The metros' count of the requests under a spend limit that were reserved before `period`."""

    month: int = 0
    period: int = 0
    """0 until every metro has given a complete answer."""
    cost: int = 0
    billed: int = 0
    """The month's billed costs, which also include those of later requests."""


class SpendReport(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A `SpendHolding`'s whole state, so a lost or repeated report changes no sum."""

    holding_id: int = 0
    sequence: int = 0
    costs: dict[int, int] = {}
    """The reservations and the finished requests' costs, by period."""
    balance: float = 0.0
    settlement: Settlement = Settlement()
    """From the last lease. A coordinator in another metro continues from it."""
    excess_cost: int = 0
    """What the router's running requests need beyond their reservations."""
    refundable_cost: float = math.inf
    """The part of `costs` that outcomes can still return to `balance`."""
    running_costs: dict[int, int] = {}
    """Near the limit: the cost of each stream so far, by reservation ID."""
    finished_costs: dict[int, int] = {}
    """The final costs of such requests. They are sent once, as a loss only lowers `known_cost`."""


class Report(msgspec.Struct, array_like=True, gc=False):
    """What has happened since the last one."""

    quota: Quota
    used: float = 0.0
    """The use, with refunds and the corrections of finished requests, so it can be negative."""
    offered: float = 0.0
    """The demand, which also counts the refused requests."""
    started_count: int = 0
    finished_count: int = 0
    output_tokens: int = 0
    """The output tokens of the finished requests."""
    needs_lease: bool = False
    month: int = 0
    known_used: float = 0.0
    """The fleet's use by the last lease, from which a new coordinator continues."""
    known_expiry_s: tuple[float, float] = (0.0, 0.0)
    """The times until the first and the last of `known_used` leave a window."""
    running: float = 0.0
    """Unused. Release 0.9.0 sends a value at this position."""
    spend: SpendReport | None = None


class Lease(msgspec.Struct, frozen=True, array_like=True, gc=False):
    amount: float
    """Replaces what remains of the previous lease."""
    rate_per_s: float
    threshold: float
    """The part of a request's amount that must remain.

    A random one rounds a share of less than a request, so that the shares add up to the limit.
    """
    used: float
    """The use by the whole fleet."""
    wait_s: float
    """The time until the fleet is below the limit."""
    expiry_s: tuple[float, float]
    """The times until the first and the last of `used` expire."""
    output_tokens: int
    """The mean of the finished requests, or 0 while too few have finished."""
    billed: int
    is_provisional: bool = False
    """The coordinator may not know every holder yet, so it is small, and is renewed when used."""
    settlement: Settlement | None = None
    known_cost: int = 0
    """`KnownCosts.compute_total` of a spend limit, or 0 unless `SpendLedger.has_excess`."""


def get_capacity(unit: Unit, limit: float) -> float:
    """Return the most that can be used at once."""
    return limit + 1 if unit is Unit.REQUESTS_PER_S else limit


def _create_counter(unit: Unit) -> Counter:
    return Bucket() if unit is Unit.REQUESTS_PER_S else Window()


class Holding:
    """One router's state of one quota."""

    __slots__ = (
        "_balance",
        "_deferred_amount",
        "_leased_at",
        "_limit",
        "_own_counter",
        "_refilled_at",
        "_used_since_lease",
        "is_renewing",
        "lease",
        "month",
        "offered_at",
        "quota",
        "report",
    )

    def __init__(self, quota: Quota, month: int) -> None:
        self.quota = quota
        self.month = month
        self.lease = Lease(0, 0, 0, 0, 0, (0, 0), 0, 0)
        self.report = Report(quota)
        self.offered_at = self._leased_at = self._refilled_at = -math.inf
        self.is_renewing = False
        self._limit: float | None = None
        self._balance = self._used_since_lease = 0.0
        self._deferred_amount = (math.inf, 0.0)
        """The rest of a first allowance, and the time from which it is used without a lease."""
        self._own_counter = _create_counter(quota.unit) if quota.unit.is_requests else None
        """Makes a limit on requests exact within a metro, whatever a coordinator says."""

    def is_active(self, now: float) -> bool:
        """Return whether the holding is still needed.

        A bucket with a low rate may need longer than `IDLE_TIMEOUT_S` to refill.
        """
        is_bucket = self.quota.unit is Unit.REQUESTS_PER_S
        return now < self.offered_at + IDLE_TIMEOUT_S or (is_bucket and self.get_used(now) > 0)

    @property
    def is_running_out(self) -> bool:
        return self.report.offered > 0 and 10 * self.report.offered > self._balance

    @property
    def needs_early_renewal(self) -> bool:
        return self.lease.is_provisional

    def is_lease_due(self, amount: float) -> bool:
        """Return whether a renewal that starts at once will probably allow the refused `amount`."""
        return self._deferred_amount[1] > 0

    def prepare_offer(self, limit: float, metro_count: int, billed: int, now: float) -> None:
        """Prepare the holding for a request under `limit`.

        Without a lease for `limit`, start from an allowance. `billed` is the registry's hint.
        """
        self.offered_at, unit = now, self.quota.unit
        if limit != self._limit:
            self._limit, self._leased_at = limit, -math.inf
            used = max(0.0, self.get_used(now))
            rate_per_s, threshold, amount = 0.0, 0.0, limit / metro_count
            if unit is Unit.REQUESTS_PER_S:
                rate_per_s, threshold, amount, used = limit, 1.0, limit + 1, 0.0
            amount = min(amount, get_capacity(unit, limit) - used)
            if unit is not Unit.REQUESTS_PER_S:
                deferred_amount = max(0.0, amount - FIRST_SHARE * limit / metro_count)
                self._deferred_amount = now + FIRST_LEASE_TIMEOUT_S, deferred_amount
                amount -= deferred_amount
            output_tokens = self.lease.output_tokens
            self.lease = Lease(
                amount, rate_per_s, threshold, used, 0, (0, 0), output_tokens, 0, True
            )
            self._balance, self._used_since_lease, self._refilled_at = amount, 0.0, now
        if now >= self._deferred_amount[0]:
            self._balance += self._deferred_amount[1]
            self._deferred_amount = math.inf, 0.0
        refilled = self._balance + self.lease.rate_per_s * (now - self._refilled_at)
        self._balance, self._refilled_at = min(refilled, get_capacity(unit, limit)), now

    def find_wait_s(self, amount: float, now: float) -> float | None:
        """Return None if `amount` is available, and 0 if the next lease may have it."""
        lease, limit = self.lease, self._limit or 0.0
        if self._own_counter:
            max_used = get_capacity(self.quota.unit, limit) - 1
            if wait_s := self._own_counter.get_wait_s(max_used, limit, now):
                return wait_s
        if self._balance > 0 and self._balance >= lease.threshold * amount:
            return None
        return max(0.0, self._leased_at + lease.wait_s - now)

    def add_amount(self, amount: float, now: float) -> None:
        """Count `amount` as used. A negative one is a refund."""
        self.report.used += amount
        self.report.started_count += 1 if amount >= 0 else -1
        self._balance -= amount
        self._used_since_lease += amount
        if self._own_counter and self._limit:
            self._own_counter.add_amount(amount, self._limit, now)

    def get_used(self, now: float) -> float:
        """Return the fleet's use, as far as this router knows."""
        used = self.lease.used + self._used_since_lease
        if not (self._own_counter and self._limit):
            return used
        if self.quota.unit is Unit.REQUESTS_PER_S:
            used -= self._limit * (now - self._leased_at)
        return max(used, self._own_counter.get_used(self._limit, now))

    def get_reset_s(self, now: float) -> float:
        if self.quota.unit is Unit.REQUESTS_PER_S:
            return self.get_used(now) / (self._limit or 1)
        has_new_use = self._used_since_lease > 0
        return WINDOW_S if has_new_use else max(0.0, self._leased_at + self.lease.expiry_s[1] - now)

    def take_report(self, now: float) -> Report:
        report, self.report = self.report, Report(self.quota)
        report.needs_lease, report.month = self._limit is not None, self.month
        if (age_s := now - self._leased_at) < _MAX_LEASE_AGE_S:
            report.known_used, (first_s, last_s) = self.lease.used, self.lease.expiry_s
            report.known_expiry_s = first_s - age_s, last_s - age_s
        return report

    def restore_report(self, report: Report) -> None:
        """Repeat a report without a reply. A bucket has refilled meanwhile, and needs none."""
        if self.quota.unit is not Unit.REQUESTS_PER_S:
            self.report.used += report.used

    def set_lease(self, lease: Lease, now: float) -> None:
        self.lease, self._leased_at, self._refilled_at = lease, now, now
        self._used_since_lease, self._deferred_amount = self.report.used, (math.inf, 0.0)
        self._balance = lease.amount - self.report.used


class _Holder(msgspec.Struct, gc=False):
    reported_at: float
    demand_per_s: float = 0.0
    """A moving average."""
    latest_demand_per_s: float = 0.0
    amount: float = 0.0
    rate_per_s: float = 0.0
    predicted_use: float = 0.0
    """The use since the holder's last report, as of the ledger's last prediction."""

    def predict_use(self, now: float) -> float:
        age_s = now - self.reported_at
        offered = max(self.demand_per_s, self.latest_demand_per_s) * age_s
        return max(0.0, min(self.amount + self.rate_per_s * age_s, offered))


class Ledger:
    """The coordinator's state of one rate limit."""

    __slots__ = (
        "_counter",
        "_demand_per_s",
        "_finished_count",
        "_holders",
        "_is_mean_known",
        "_output_tokens",
        "_predicted_at",
        "_predicted_use",
        "_reported_use",
        "_started_count",
        "created_at",
        "reported_at",
        "unit",
    )

    def __init__(self, unit: Unit, now: float) -> None:
        self.unit = unit
        self.created_at = self.reported_at = now
        self._counter = _create_counter(unit)
        self._holders: dict[str, _Holder] = {}
        self._demand_per_s = 0.0
        """The sum over `_holders`."""
        self._output_tokens, self._is_mean_known = 0.0, False
        self._started_count = self._finished_count = 0
        self._predicted_at, self._predicted_use = -math.inf, 0.0
        self._reported_use = 0.0
        """The sum of this ledger's own reports."""

    @property
    def window(self) -> Window | None:
        return self._counter if isinstance(self._counter, Window) else None

    @property
    def reported_use(self) -> float:
        return self._reported_use

    def remove_silent_holders(self, now: float) -> None:
        timeout_at = now - HOLDER_TIMEOUT_S
        self._holders = {k: e for k, e in self._holders.items() if e.reported_at > timeout_at}
        self._demand_per_s = sum(each.demand_per_s for each in self._holders.values())

    def add_report(self, holder_name: str, report: Report, limit: float, now: float) -> None:
        if report.needs_lease and holder_name not in self._holders:
            self._holders[holder_name] = _Holder(now)
            self._continue_from(report, limit, now)
        self.reported_at = now
        self._counter.add_amount(report.used, limit, now)
        self._reported_use += report.used
        self._started_count += report.started_count
        if count := report.finished_count:
            self._finished_count += count
            self._is_mean_known |= self._finished_count >= _MIN_FINISHED_SHARE * self._started_count
            sample_count = max(count, min(self._finished_count, _OUTPUT_SAMPLE_COUNT))
            deviation = report.output_tokens - count * self._output_tokens
            self._output_tokens += deviation / sample_count
        if not report.needs_lease:
            return
        holder = self._holders[holder_name]
        elapsed_s = now - holder.reported_at
        holder.latest_demand_per_s = report.offered / (elapsed_s or MAX_RENEWAL_INTERVAL_S)
        decay = math.exp(-elapsed_s / _DEMAND_TIME_CONSTANT_S)
        weight = (1 - decay) / elapsed_s if elapsed_s > 1e-3 else 1 / _DEMAND_TIME_CONSTANT_S
        demand_per_s = decay * holder.demand_per_s + weight * report.offered
        self._demand_per_s += demand_per_s - holder.demand_per_s
        self._predicted_use -= holder.predicted_use
        holder.demand_per_s, holder.reported_at, holder.predicted_use = demand_per_s, now, 0.0

    def grant_lease(
        self, holder_name: str, limit: float, metro_count: int, random_fraction: float, now: float
    ) -> Lease:
        """Divide what remains by the holders' demand. Only a bucket's leases can overlap."""
        holders, holder, unit = self._holders, self._holders[holder_name], self.unit
        is_bucket, capacity = unit is Unit.REQUESTS_PER_S, get_capacity(unit, limit)
        used, refill_per_s = self._counter.get_used(limit, now), limit * is_bucket
        used -= (slack := _BUCKET_SLACK_S * refill_per_s)
        remaining, expected_use = capacity - used, self._demand_per_s * MAX_RENEWAL_INTERVAL_S
        if expected_use > remaining / 10:
            remaining -= self._predict_unreported_use(now)
        has_demand, equal_share = self._demand_per_s > 1e-9, 1 / len(holders)
        share = holder.demand_per_s / self._demand_per_s if has_demand else equal_share
        threshold = float(is_bucket)
        if expected_use <= remaining + refill_per_s * MAX_RENEWAL_INTERVAL_S and (
            is_bucket or remaining >= unit.is_requests
        ):
            share = 1.0 if is_bucket else (share + equal_share) / 2
        else:
            threshold = random_fraction if share < 0.99 else float(unit.is_requests)
        holder.amount, holder.rate_per_s = share * remaining, share * refill_per_s
        is_new = now < self.created_at + _FIRST_REPORTS_S and metro_count > 1 and not is_bucket
        if is_new and holder.amount > limit / metro_count:
            holder.amount, threshold = limit / metro_count, 0.0
        get_wait_s = self._counter.get_wait_s
        return Lease(
            holder.amount,
            holder.rate_per_s,
            threshold,
            max(0.0, used),
            get_wait_s(capacity - 1 + slack, limit, now),
            (get_wait_s(used - 1e-3, limit, now), get_wait_s(0, limit, now)),
            math.ceil(max(1.0, self._output_tokens)) if self._is_mean_known else 0,
            0,
            is_new,
        )

    def _predict_unreported_use(self, now: float) -> float:
        holders = self._holders.values()
        if now >= self._predicted_at + _PREDICTION_AGE_PER_HOLDER_S * len(holders):
            for holder in holders:
                holder.predicted_use = holder.predict_use(now)
            self._predicted_at, self._predicted_use = now, sum(e.predicted_use for e in holders)
        return self._predicted_use

    def _continue_from(self, report: Report, limit: float, now: float) -> None:
        """Take over what an earlier coordinator has told the holder."""
        if not (used := report.known_used):
            return
        if now < self.created_at + HOLDER_TIMEOUT_S:
            # Holders change coordinators one by one, so `known_used` lacks the earlier ones' use.
            # Later, it may come from this ledger's own lease.
            used += self._reported_use
        if isinstance(self._counter, Window) and used > self._counter.get_used(limit, now):
            expiry_times = (now + min(WINDOW_S, each) for each in report.known_expiry_s)
            self._counter.fill_evenly(used, *expiry_times)
