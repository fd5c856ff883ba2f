"""Decides about requests from this router's leases, and renews those in the background."""

import asyncio
import collections
import math
from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from hearthline.archive.months import get_month
from hearthline.billing.spend import Reservation, get_period
from hearthline.billing.usage import UsageRecord
from hearthline.protocol.errors import Failure, RequestError
from hearthline.router import failures
from hearthline.router.limits.coordinator import RENEW_LEASES, Coordinator
from hearthline.router.limits.leases import (
    DEFAULT_OUTPUT_TOKENS,
    MAX_BATCH_COUNT,
    MAX_RENEWAL_INTERVAL_S,
    Holding,
    Lease,
    get_capacity,
)
from hearthline.router.limits.quotas import (
    Charge,
    Quota,
    Quotas,
    Unit,
    list_reserved_quotas,
    select_coordinator,
)
from hearthline.router.limits.spend_coordinator import (
    ADMIT_COST,
    NEAR_LIMIT_SHARE,
    SETTLEMENT_DELAY_S,
    UnreservedCost,
)
from hearthline.router.limits.spend_holding import SpendHolding, compute_first_allowances
from hearthline.router.metros.first_routers import FirstRouters
from hearthline.router.rpc.methods import PeerUnavailableError
from hearthline.runtime import Runtime

MIN_RENEWAL_INTERVAL_S = 0.5

_FIRST_RENEWAL_DELAY_S = 0.05
_RENEWAL_TIMEOUT_S = 2.0
_RETURN_TIMEOUT_S = 0.25
_ADMISSION_TIMEOUT_S = 1.0
_MAX_RESERVED_TOKENS = 4096
"""A `max_tokens` up to this is always reserved in full. A higher one says little of the output."""
_SPEND_FAILOVER_S = 5.0
"""Exceeds the time in which another router becomes a metro's first, and reads its spend ledgers."""
_UNIT_NAMES = {
    Unit.REQUESTS_PER_S: "requests per second",
    Unit.REQUESTS_PER_MINUTE: "requests per minute",
    Unit.TOKENS_PER_MINUTE: "tokens per minute",
}


class RateStatus(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One limit's values for the `x-ratelimit` headers."""

    per_minute: int
    capacity: int
    remaining: int
    reset_s: float


class Decision(msgspec.Struct, frozen=True, array_like=True, gc=False):
    failure: Failure | None
    output_tokens: int
    """The output tokens that the request has reserved, or 0 if no limit counts its tokens."""
    statuses: dict[str, RateStatus]
    """The status of the limit with the least remaining, for `requests` and for `tokens`."""
    blocked_s: float = 0.0
    """How long the tenant's request rate will refuse every request."""
    reservation: Reservation | None = None
    """Set if a spend limit has admitted the request."""
    is_lease_due: bool = False
    """Whether only leases that are being renewed have caused `failure`."""


class LeaseHolder:
    """Admits, refunds and corrects tenants' requests against one `Holding` for each quota."""

    def __init__(
        self,
        link_address: str,
        runtime: Runtime,
        quotas: Quotas,
        first_routers: FirstRouters,
        coordinator: Coordinator,
    ) -> None:
        self.is_stopping = False
        """Whether `return_leases` was called, after which another router must decide."""
        self._link_address = link_address
        self._runtime = runtime
        self._quotas = quotas
        self._first_routers = first_routers
        self._coordinator = coordinator
        self._holdings: dict[Quota, Holding] = {}
        self._new_holdings: dict[Quota, Holding] = {}
        """The holdings that are renewed at once."""
        self._low_balances: dict[Quota, tuple[float, float]] = {}
        """The limit and the balance of each idle spend limit that has less than an allowance."""
        self._month = get_month(runtime.get_wall_time())
        self._failed_metros: dict[str, float] = {}
        """The time of the first failure, by metro."""
        self._probed_metros: dict[str, None] = {}
        self._metro_count = 1
        self._task: asyncio.Task[None] | None = None
        """The renewing task, which runs while there is a holding."""

    def decide_request(
        self, charge: Charge, max_output_tokens: int, refused_count: int
    ) -> Decision:
        """Reserve the request's amounts if all limits allow it.

        The caller has refused `refused_count` others by itself, because of `Decision.blocked_s`.
        """
        now, limits = self._runtime.get_time(), self._quotas.list_limits(charge)
        self._check_month()
        holdings = [self._open_holding(quota) for quota, _ in limits]
        means = [e.lease.output_tokens for e in holdings if e.quota.unit is Unit.TOKENS_PER_MINUTE]
        mean_tokens = next(filter(None, reversed(means)), DEFAULT_OUTPUT_TOKENS)
        output_tokens = max(1, min(max_output_tokens, mean_tokens))
        cost = self._compute_reserved_cost(charge, holdings, limits, max_output_tokens)
        amounts = [
            cost if unit is Unit.NANO_USD_PER_MONTH else charge.compute_amount(unit, output_tokens)
            for unit in (each.quota.unit for each in holdings)
        ]
        failure, blocked_s, reservation, is_lease_due = None, 0.0, None, True
        for holding, (quota, limit), amount in zip(holdings, limits, amounts, strict=True):
            is_spend = isinstance(holding, SpendHolding)
            billed = self._quotas.get_reached_cost(quota, holding.month) if is_spend else 0
            holding.prepare_offer(limit, self._metro_count, billed, now)
            if refusal := self._check_holding(holding, limit, charge, amount, now):
                holding.report.offered += amount
                is_lease_due &= bool(refusal.retry_after_ms) and holding.is_lease_due(amount)
                if not failure or (failure.retry_after_ms or math.inf) < (
                    refusal.retry_after_ms or math.inf
                ):
                    failure = refusal
            if quota.unit is Unit.REQUESTS_PER_S:
                holding.report.offered += refused_count
                blocked_s = holding.find_wait_s(1, now) or 0.0
        for holding, amount in () if failure else zip(holdings, amounts, strict=True):
            holding.report.offered += amount
            if isinstance(holding, SpendHolding):
                reservation = reservation or self._create_reservation(charge, cost, holdings)
                holding.add_reservation(reservation.period, reservation.reservation_id, cost)
            else:
                holding.add_amount(amount, now)
        self._new_holdings |= {each.quota: each for each in holdings if each.needs_early_renewal}
        statuses = _build_statuses(holdings, limits, now)
        output_tokens = output_tokens if means else 0
        return Decision(failure, output_tokens, statuses, blocked_s, reservation, is_lease_due)

    def refund_request(self, charge: Charge, output_tokens: int) -> None:
        """Return a refused request's share of its rate limits."""
        for quota, _ in self._quotas.list_limits(charge):
            if (holding := self._holdings.get(quota)) and not isinstance(holding, SpendHolding):
                amount = charge.compute_amount(quota.unit, output_tokens)
                holding.add_amount(-amount, self._runtime.get_time())

    def correct_request(self, charge: Charge, output_tokens: int, usage: UsageRecord) -> None:
        """Replace the tokens that any holder has reserved for a finished request."""
        for quota, _ in self._quotas.list_limits(charge):
            if quota.unit is Unit.TOKENS_PER_MINUTE:
                report = self._open_holding(quota).report
                report.used += usage.prompt_tokens + usage.completion_tokens
                report.used -= charge.compute_amount(quota.unit, output_tokens)
                report.finished_count += 1
                report.output_tokens += usage.completion_tokens

    def set_cost(self, reservation: Reservation, cost: int | None, output_tokens: int) -> None:
        """Replace one of this holder's reservations with its request's cost. None is a refund."""
        for quota in list_reserved_quotas(reservation):
            if isinstance(holding := self._holdings.get(quota), SpendHolding):
                holding.set_cost(reservation.period, reservation.reservation_id, cost)
            if cost and (holding := self.open_spend_holding(quota)):  # The request may outlast one.
                holding.add_output(output_tokens)

    def open_spend_holding(self, quota: Quota) -> SpendHolding | None:
        """Return the holding of a running request's limit. It learns the use without a lease."""
        is_needed = self._quotas.get_limit(quota) and not self.is_stopping
        holding = self._open_holding(quota) if is_needed else None
        if not isinstance(holding, SpendHolding):
            return None
        if holding.offered_at == -math.inf:
            self._new_holdings[quota] = holding
        holding.offered_at = self._runtime.get_time()
        return holding

    def is_near_limit(self, quota: Quota) -> bool:
        holding, limit = self._holdings.get(quota), self._quotas.get_limit(quota)
        return bool(limit and isinstance(holding, SpendHolding) and holding.is_near_limit(limit))

    def may_be_near_limit(self, quota: Quota) -> bool:
        """Return whether the registry's cost is near the limit, which needs no holding."""
        limit = self._quotas.get_limit(quota)
        return bool(
            limit and self._quotas.get_reached_cost(quota, self._month) >= NEAR_LIMIT_SHARE * limit
        )

    def is_overdrawn(self, quota: Quota) -> bool:
        """Return whether costs and reservations have reached the limit."""
        holding, limit = self._holdings.get(quota), self._quotas.get_limit(quota)
        return bool(limit and holding and holding.lease.used + holding.report.used >= limit)

    def has_room_for_unread_answer(self, quota: Quota) -> bool:
        """Return False until a renewal, which this starts, has given the fleet's use."""
        if not (limit := self._quotas.get_limit(quota)):
            return True
        holding = self.open_spend_holding(quota)
        return bool(holding and holding.has_room_for_unread_answer(limit))

    def report_running_costs(self, quota: Quota, costs: dict[int, int]) -> None:
        """Send `costs` as `SpendReport.running_costs` at once."""
        holding = self.open_spend_holding(quota)
        if holding and not holding.is_renewing:
            holding.running_costs = costs
            self._new_holdings[quota] = holding

    def take_overdraft(self, quota: Quota) -> float:
        """Return the fleet's known cost minus the limit of `quota`, once for each lease."""
        holding, limit = self._holdings.get(quota), self._quotas.get_limit(quota)
        return (
            holding.take_known_cost() - limit if limit and isinstance(holding, SpendHolding) else 0
        )

    async def admit_cost(self, tenant: str, request: UnreservedCost) -> list[Quota]:
        """Return the limits that are reached. Without any, the cost counts against all of them.

        A coordinator that does not answer, as one of release 0.9.0, refuses nothing.
        """
        metros = self._list_spend_metros(self._first_routers.list_metros())
        metro = select_coordinator(tenant, metros or (self._first_routers.metro,))
        try:
            async with asyncio.timeout(_ADMISSION_TIMEOUT_S):
                return await self._first_routers.call(metro, ADMIT_COST, request)
        except (PeerUnavailableError, RequestError, TimeoutError):
            return []

    async def return_leases(self) -> None:
        """Report the spend limits' final use, so that the rest of their leases is free at once."""
        self.is_stopping = True
        holdings = [each for each in self._holdings.values() if isinstance(each, SpendHolding)]
        for holding in holdings:
            del self._holdings[holding.quota]
            holding.set_excess_cost(0)  # The adopters report it.
            holding.release_lease()
            holding.is_renewing = False  # The coordinator ignores an overtaken report.
        if holdings and (tasks := self._start_renewals(holdings)):
            await asyncio.wait(tasks, timeout=_RETURN_TIMEOUT_S)

    def _compute_reserved_cost(
        self,
        charge: Charge,
        holdings: list[Holding],
        limits: list[tuple[Quota, float]],
        max_tokens: int,
    ) -> int:
        """Return the request's highest cost, or a first step if that is far above any usual cost.

        `RunningCosts` reserves the further steps.
        """
        spend = [
            (e, n)
            for e, (_, n) in zip(holdings, limits, strict=True)
            if isinstance(e, SpendHolding)
        ]
        if not spend:
            return 0
        if max_tokens > _MAX_RESERVED_TOKENS:
            max_tokens = min(max_tokens, spend[-1][0].estimate_output_tokens())
        is_near_limit = any(each.is_near_limit(limit) for each, limit in spend)
        return charge.compute_cost(max_tokens, is_bound=is_near_limit)

    def _create_reservation(
        self, charge: Charge, cost: int, holdings: list[Holding]
    ) -> Reservation:
        """Return a new reservation.

        Its period also follows the coordinators' clocks, so that a slow clock settles none early.
        """
        settled = max(each.settlement.period for each in holdings if isinstance(each, SpendHolding))
        period = get_period(self._runtime.get_wall_time())
        period = max(period, settled + get_period(SETTLEMENT_DELAY_S))
        names = charge.tenant, charge.key_id, charge.project_id
        reservation_id = self._runtime.rng.getrandbits(63)
        holder = self._first_routers.metro, self._link_address
        return Reservation(*names, period, cost, *holder, reservation_id)

    def _check_month(self) -> None:
        if (month := get_month(self._runtime.get_wall_time())) != self._month:
            self._month = month
            self._low_balances.clear()
            for holding in self._holdings.values():
                if isinstance(holding, SpendHolding):
                    holding.start_month(month)

    def _check_holding(
        self, holding: Holding, limit: float, charge: Charge, amount: int, now: float
    ) -> Failure | None:
        """Return the refusal of `amount`, if any.

        A refusal has a `retry_after_ms` unless it is final.
        """
        quota, lease, wait_s = holding.quota, holding.lease, holding.find_wait_s(amount, now)
        if quota.unit is Unit.NANO_USD_PER_MONTH:
            # Only the logs make a refusal final: most requests cost less than their reservations.
            if lease.billed >= limit:
                return failures.SPEND_LIMITS_EXCEEDED[quota.get_scope_kind(charge.key_id)]
            message = (
                "Unfinished requests and unread answers have reserved this metro's share of a "
                "spend limit."
            )
        else:
            owner = "project" if quota.scope else "organization"
            message = f"The {owner} is at its limit of {limit:.10g} {_UNIT_NAMES[quota.unit]}."
            if quota.unit is Unit.TOKENS_PER_MINUTE and charge.prompt_tokens > limit:
                message = f"The prompt has about {charge.prompt_tokens} tokens, and the {owner}'s "
                message += f"limit is {limit:.10g} a minute."
                return Failure(429, "request_too_large", message)
        if wait_s is None:
            return None
        delay_s = wait_s + self._runtime.add_jitter(MIN_RENEWAL_INTERVAL_S + 0.1)
        return replace(failures.RATE_LIMITED, message=message, retry_after_ms=round(1000 * delay_s))

    def _open_holding(self, quota: Quota) -> Holding:
        if not (holding := self._holdings.get(quota)):
            holding = Holding(quota, self._month)
            if quota.unit is Unit.NANO_USD_PER_MONTH:
                limit, balance = self._low_balances.pop(quota, (None, 0.0))
                balance = balance if limit == self._quotas.get_limit(quota) else math.inf
                balance = 0.0 if self.is_stopping else balance
                holding = SpendHolding(
                    quota, self._month, self._runtime.rng.getrandbits(63), balance
                )
            self._holdings[quota] = holding
            if not self._task:
                self._metro_count = len(self._first_routers.list_metros())
                self._task = self._runtime.spawn_task(self._repeat_renewals())
        return holding

    async def _repeat_renewals(self) -> None:
        """Renew the leases while any holding remains.

        Renewals share their ticks, so that each coordinator gets few calls.
        """
        tick_at, tick_number = self._runtime.get_time(), 0
        try:
            while self._holdings:
                await asyncio.sleep(_FIRST_RENEWAL_DELAY_S)
                due, self._new_holdings = self._new_holdings, {}
                if (now := self._runtime.get_time()) >= tick_at + MIN_RENEWAL_INTERVAL_S:
                    tick_at, tick_number = now, tick_number + 1
                    is_full = tick_number % (MAX_RENEWAL_INTERVAL_S / MIN_RENEWAL_INTERVAL_S) == 0
                    due |= self._select_due_holdings(now, is_full=is_full)
                    self._probe_metros([*self._failed_metros] if is_full else [])
                if due:
                    self._start_renewals(list(due.values()))
        finally:
            self._task = None

    def _select_due_holdings(self, now: float, *, is_full: bool) -> dict[Quota, Holding]:
        self._check_month()
        due = {}
        for quota, holding in list(self._holdings.items()):
            is_active = holding.is_active(now)
            # After an outage, another coordinator needs the holding's state.
            if isinstance(holding, SpendHolding) and not self._failed_metros:
                is_active &= not holding.is_dispensable(now)
            if (
                holding.report.finished_count
                or holding.is_running_out
                or (is_active and (is_full or holding.lease.is_provisional))
            ):
                due[quota] = holding
            elif not (is_active or holding.is_renewing):
                del self._holdings[quota]
                if isinstance(holding, SpendHolding):
                    self._release_lease(holding)
                    due[quota] = holding
        return due

    def _release_lease(self, holding: SpendHolding) -> None:
        """Remember a low balance, because the registry lacks the costs during an outage."""
        quota, balance = holding.quota, holding.release_lease()
        limit, hint = (
            self._quotas.get_limit(quota),
            self._quotas.get_reached_cost(quota, self._month),
        )
        if limit and balance < compute_first_allowances(limit, hint) / self._metro_count:
            self._low_balances[quota] = limit, balance

    def _list_spend_metros(self, metros: list[str]) -> tuple[str, ...]:
        now, failed = self._runtime.get_time(), self._failed_metros
        return tuple(each for each in metros if now < failed.get(each, now) + _SPEND_FAILOVER_S)

    def _start_renewals(self, holdings: Sequence[Holding]) -> list[asyncio.Task[None]]:
        all_metros = self._first_routers.list_metros()
        self._metro_count, failed = len(all_metros), self._failed_metros
        rate_metros = tuple(each for each in all_metros if each not in failed)
        spend_metros = self._list_spend_metros(all_metros)
        batches = collections.defaultdict[str, list[Holding]](list)
        for holding in holdings:
            if not holding.is_renewing:
                metros = spend_metros if isinstance(holding, SpendHolding) else rate_metros
                metro = select_coordinator(holding.quota.tenant, metros) if metros else ""
                if len(batches[metro]) < MAX_BATCH_COUNT:
                    holding.is_renewing = True
                    batches[metro].append(holding)
        return [self._runtime.spawn_task(self._renew_leases(*each)) for each in batches.items()]

    def _probe_metros(self, metros: list[str]) -> None:
        for metro in metros:
            if metro not in self._probed_metros:
                self._probed_metros[metro] = None
                self._runtime.spawn_task(self._renew_leases(metro, []))

    async def _renew_leases(self, metro: str, holdings: list[Holding]) -> None:
        """Renew `holdings` at the coordinator of `metro`.

        An empty `metro` is this router itself.
        """
        get_time = self._runtime.get_time
        renewal = self._link_address, [each.take_report(get_time()) for each in holdings]
        leases: list[Lease | None] = []
        try:
            async with asyncio.timeout(_RENEWAL_TIMEOUT_S):
                if metro:
                    leases = await self._first_routers.call(metro, RENEW_LEASES, renewal)
                else:
                    leases = await self._coordinator.renew_leases(renewal, "")
            self._failed_metros.pop(metro, None)
        except (PeerUnavailableError, RequestError, TimeoutError):
            if holdings and metro not in self._failed_metros:
                # In a partition, trying the other metros in turn would take a timeout for each.
                self._probe_metros(self._first_routers.list_metros())
            self._failed_metros.setdefault(metro, get_time())
            for holding, report in zip(holdings, renewal[1], strict=True):
                holding.restore_report(report)
        if not holdings:
            del self._probed_metros[metro]
        for holding in holdings:
            holding.is_renewing = False
        for holding, lease in zip(holdings, leases, strict=False):
            if lease:
                holding.set_lease(lease, get_time())


def _build_statuses(
    holdings: list[Holding], limits: list[tuple[Quota, float]], now: float
) -> dict[str, RateStatus]:
    statuses: dict[str, RateStatus] = {}
    for holding, (quota, limit) in zip(holdings, limits, strict=True):
        if quota.unit is not Unit.NANO_USD_PER_MONTH:
            status = build_status(
                quota.unit, limit, holding.get_used(now), holding.get_reset_s(now)
            )
            name = "requests" if quota.unit.is_requests else "tokens"
            if name not in statuses or status.remaining < statuses[name].remaining:
                statuses[name] = status
    return statuses


def build_status(unit: Unit, limit: float, used: float, reset_s: float) -> RateStatus:
    capacity = get_capacity(unit, limit)
    per_minute = math.ceil(limit * (60 if unit is Unit.REQUESTS_PER_S else 1))
    return RateStatus(per_minute, int(capacity), int(max(0, capacity - max(0, used))), reset_s)
