"""Budgets that limit tenants' request rates and a router's hedges."""

import math
from collections import defaultdict
from collections.abc import Callable, Mapping

_MAX_DEBT_S = 60.0
"""Limit on how long a tenant repays requests that routers admitted before hearing of each other."""


class TokenBucket:
    """Starts full. The rate and capacity may differ from one call to the next."""

    __slots__ = ("_debt", "_rate_per_s", "_updated_at")

    def __init__(self) -> None:
        self._debt = self._rate_per_s = 0.0
        self._updated_at = 0.0

    def add_debt(self, amount: float, rate_per_s: float, max_debt: float, now: float) -> float:
        """Take `amount` tokens, and return how many the bucket then lacks of its capacity."""
        if rate_per_s < self._rate_per_s:  # A lower rate must not prolong an earlier debt.
            self._debt *= rate_per_s / self._rate_per_s
        self._rate_per_s = rate_per_s
        repaid = max(0.0, now - self._updated_at) * rate_per_s
        self._debt, self._updated_at = max(0.0, min(self._debt, max_debt) - repaid) + amount, now
        return self._debt

    def take_token(self, rate_per_s: float, capacity: float, now: float, count: float = 1) -> bool:
        if self.add_debt(0, rate_per_s, capacity, now) + count > capacity:
            return False
        self._debt += count
        return True


class RateLimits:
    """A token bucket for each tenant, from which this router takes every router's requests.

    A bucket holds one second of requests, plus one.
    """

    def __init__(self, get_limit: Callable[[str], float]) -> None:
        """`get_limit` returns a tenant's requests per second, or 0 for no limit."""
        self._get_limit = get_limit
        self._buckets = defaultdict[str, TokenBucket](TokenBucket)
        self._unsent_counts: dict[str, int] = {}
        self._blocked_until: dict[str, float] = {}

    def get_wait_s(self, tenant: str, now: float) -> float:
        """Return the time until the tenant may send a request."""
        if not (limit := self._get_limit(tenant)):
            return 0.0
        blocked_s = self._blocked_until.get(tenant, now) - now
        return max(0.0, blocked_s, self._add_debt(tenant, 0, limit, now) / limit - 1)

    def block_tenant(self, tenant: str, until: float) -> None:
        """Treat the bucket as empty, because another router has granted its tokens."""
        self._blocked_until[tenant] = until

    def record_request(self, tenant: str, now: float, count: int = 1) -> None:
        """A `count` of -1 is a refund."""
        if limit := self._get_limit(tenant):
            self._add_debt(tenant, count, limit, now)
            self._unsent_counts[tenant] = self._unsent_counts.get(tenant, 0) + count

    def record_remote_requests(self, counts: Mapping[str, int], now: float) -> None:
        for tenant, count in counts.items():
            if limit := self._get_limit(tenant):
                self._add_debt(tenant, count, limit, now)

    def take_unsent_counts(self) -> dict[str, int]:
        counts, self._unsent_counts = self._unsent_counts, {}
        return counts

    def build_headers(self, tenant: str, now: float) -> dict[str, str]:
        """Return OpenAI's rate limit headers, whose limit is in requests per minute."""
        if not (limit := self._get_limit(tenant)):
            return {}
        debt = self._add_debt(tenant, 0, limit, now)
        if wait_s := self.get_wait_s(tenant, now):
            debt = max(debt, (1 + wait_s) * limit)
        return {
            "x-ratelimit-limit-requests": str(math.ceil(60 * limit)),
            "x-ratelimit-remaining-requests": str(max(0, math.floor(1 + limit - debt))),
            "x-ratelimit-reset-requests": f"{math.ceil(1000 * debt / limit)}ms",
        }

    def _add_debt(self, tenant: str, amount: float, limit: float, now: float) -> float:
        return self._buckets[tenant].add_debt(amount, limit, 2 + _MAX_DEBT_S * limit, now)


class TenantPermit:
    """One submission's use of its tenant's rate limit, however many metros it is tried in.

    `TenantLimits` issues it, and then commits or releases it, once.
    """

    __slots__ = ("_denied_wait_s", "_rate_limits", "grantor_address", "is_counted", "tenant")

    def __init__(
        self,
        rate_limits: RateLimits | None,
        tenant: str,
        grantor_address: str | None = None,
        denied_wait_s: float = 0.0,
    ) -> None:
        """`rate_limits` is None if this router need not count the submission."""
        self.tenant = tenant
        self.grantor_address = grantor_address
        """Of the router that has counted it for the whole metro, if any."""
        self.is_counted = False
        """Whether this router's own bucket has it."""
        self._rate_limits = rate_limits
        self._denied_wait_s = denied_wait_s

    def get_wait_s(self, now: float) -> float:
        """Return 0 if the request may start. Otherwise it can only repeat an accepted one."""
        if self.is_counted or not self._rate_limits:
            return 0.0
        return self._denied_wait_s or self._rate_limits.get_wait_s(self.tenant, now)

    def count_request(self, now: float) -> None:
        """Take a token from this router's bucket, unless an earlier try has."""
        if self._rate_limits and not self.is_counted:
            self.is_counted = True
            self._rate_limits.record_request(self.tenant, now)


UNLIMITED_PERMIT = TenantPermit(None, "")
"""Has no state, so it need not be committed or released."""


class HedgeBudget:
    """Limits attempts that are replaced on mere suspicion to a share of accepted requests."""

    _SHARE = 0.05
    _MAX_BALANCE = 10.0

    def __init__(self) -> None:
        self._balance = 1.0

    def record_acceptance(self) -> None:
        self._balance = min(self._balance + self._SHARE, self._MAX_BALANCE)

    def take_hedge(self) -> bool:
        if self._balance < 1:
            return False
        self._balance -= 1
        return True
