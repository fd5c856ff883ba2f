"""Decides about requests from this router's leases, and renews those in the background."""

import asyncio
import collections
import math

import msgspec
from msgspec.structs import replace

from hearthline.archive.months import get_month
from hearthline.billing.usage import UsageRecord
from hearthline.protocol.errors import Failure, RequestError
from hearthline.router import failures
from hearthline.router.limits.coordinator import (
    MAX_BATCH_COUNT,
    RENEW_LEASES,
    Coordinator,
    select_coordinator,
)
from hearthline.router.limits.leases import (
    DEFAULT_OUTPUT_TOKENS,
    MAX_RENEWAL_INTERVAL_S,
    Holding,
    Lease,
    get_capacity,
)
from hearthline.router.limits.quotas import Charge, Quota, Quotas, Unit, compute_amount
from hearthline.router.metros.first_routers import FirstRouters
from hearthline.router.rpc.methods import PeerUnavailableError
from hearthline.runtime import Runtime

MIN_RENEWAL_INTERVAL_S = 0.5

_FIRST_RENEWAL_DELAY_S = 0.05
_RENEWAL_TIMEOUT_S = 2.0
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
        self._link_address = link_address
        self._runtime = runtime
        self._quotas = quotas
        self._first_routers = first_routers
        self._coordinator = coordinator
        self._holdings: dict[Quota, Holding] = {}
        self._new_holdings: dict[Quota, Holding] = {}
        """The holdings that have used a provisional lease, and are renewed at once."""
        self._failed_metros: dict[str, None] = {}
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
        holdings = [self._open_holding(quota) for quota, _ in limits]
        means = [each.lease.output_tokens for each in holdings if not each.quota.unit.is_requests]
        output_tokens = 0
        if means:
            mean_tokens = next(filter(None, reversed(means)), DEFAULT_OUTPUT_TOKENS)
            output_tokens = max(1, min(max_output_tokens, mean_tokens))
        amounts = [charge.compute_amount(quota.unit, output_tokens) for quota, _ in limits]
        failure, blocked_s = None, 0.0
        for holding, (quota, limit), amount in zip(holdings, limits, amounts, strict=True):
            is_spend = quota.unit is Unit.NANO_USD_PER_MONTH
            billed = self._quotas.get_reached_cost(quota, holding.month) if is_spend else 0
            holding.prepare_offer(limit, self._metro_count, billed, now)
            if holding.lease.is_provisional:
                self._new_holdings[quota] = holding
            if refusal := self._check_holding(holding, limit, charge, amount, now):
                holding.report.offered += amount
                if not failure or (failure.retry_after_ms or math.inf) < (
                    refusal.retry_after_ms or math.inf
                ):
                    failure = refusal
            if quota.unit is Unit.REQUESTS_PER_S:
                holding.report.offered += refused_count
                blocked_s = holding.find_wait_s(1, now) or 0.0
        for holding, amount in () if failure else zip(holdings, amounts, strict=True):
            holding.report.offered += amount
            holding.add_amount(amount, now)
        return Decision(failure, output_tokens, _build_statuses(holdings, limits, now), blocked_s)

    def refund_request(self, charge: Charge, output_tokens: int) -> None:
        for quota, _ in self._quotas.list_limits(charge):
            if holding := self._holdings.get(quota):
                amount = charge.compute_amount(quota.unit, output_tokens)
                holding.add_amount(-amount, self._runtime.get_time())

    def correct_request(self, charge: Charge, output_tokens: int, usage: UsageRecord) -> None:
        """Replace the reservation of a finished request, which any holder may have made."""
        counts = usage.prompt_tokens, usage.cached_tokens, usage.completion_tokens
        for quota, _ in self._quotas.list_limits(charge):
            if not quota.unit.is_requests:
                report = self._open_holding(quota).report
                report.used += compute_amount(quota.unit, charge.rates, *counts)
                report.used -= charge.compute_amount(quota.unit, output_tokens)
                report.finished_count += 1
                report.output_tokens += usage.completion_tokens

    def extend_reservation(self, charge: Charge, output_tokens: int) -> None:
        """Report that a request is still running, so that its spend stays reserved."""
        for quota, _ in self._quotas.list_limits(charge):
            if quota.unit is Unit.NANO_USD_PER_MONTH:
                report = self._open_holding(quota).report
                report.running += charge.compute_amount(quota.unit, output_tokens)

    def _check_holding(
        self, holding: Holding, limit: float, charge: Charge, amount: int, now: float
    ) -> Failure | None:
        """Return the refusal of `amount`, if any.

        A refusal has a `retry_after_ms` unless it is final.
        """
        quota, lease, wait_s = holding.quota, holding.lease, holding.find_wait_s(amount, now)
        if quota.unit is Unit.NANO_USD_PER_MONTH:
            # Only the logs make a refusal final: a closed stream is billed below its reservation.
            # Some metro's lease admits a request after a mean of `amount` / remainder renewals.
            # So a remainder is final only if it is below half of an accurate estimate.
            is_accurate = lease.output_tokens and not charge.is_flex
            margin = amount / 2 if is_accurate and wait_s is not None else 0
            if lease.billed + margin >= limit:
                scope = quota.scope
                kind = "api_key" if scope == charge.key_id else "project"
                return failures.SPEND_LIMITS_EXCEEDED[kind if scope else "organization"]
            message = "Recent requests have reserved this metro's share of a spend limit."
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
            holding = self._holdings[quota] = Holding(
                quota, get_month(self._runtime.get_wall_time())
            )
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
        due, month = {}, get_month(self._runtime.get_wall_time())
        for quota, holding in list(self._holdings.items()):
            is_active = holding.is_active(now)
            if holding.month != month and quota.unit is Unit.NANO_USD_PER_MONTH:
                del self._holdings[quota]
            elif (
                holding.report.finished_count
                or holding.report.running
                or holding.is_running_out
                or (is_active and (is_full or holding.lease.is_provisional))
            ):
                due[quota] = holding
            elif not (is_active or holding.is_renewing):
                del self._holdings[quota]
        return due

    def _start_renewals(self, holdings: list[Holding]) -> None:
        all_metros = self._first_routers.list_metros()
        self._metro_count = len(all_metros)
        metros = tuple(each for each in all_metros if each not in self._failed_metros)
        batches = collections.defaultdict[str, list[Holding]](list)
        for holding in holdings:
            if not holding.is_renewing:
                metro = select_coordinator(holding.quota.tenant, metros) if metros else ""
                if len(batches[metro]) < MAX_BATCH_COUNT:
                    holding.is_renewing = True
                    batches[metro].append(holding)
        for metro, batch in batches.items():
            self._runtime.spawn_task(self._renew_leases(metro, batch))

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
            self._failed_metros[metro] = None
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
