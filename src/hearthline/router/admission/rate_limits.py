"""Budgets that limit tenants' request rates and a router's hedges."""


class TokenBucket:
    """Starts full. The rate and capacity may differ from one call to the next."""

    __slots__ = ("_debt", "_updated_at")

    def __init__(self) -> None:
        self._debt = 0.0
        self._updated_at = 0.0

    def take_token(self, rate_per_s: float, capacity: float, now: float) -> bool:
        self._debt = max(0.0, min(self._debt, capacity) - (now - self._updated_at) * rate_per_s)
        self._updated_at = now
        if self._debt + 1 > capacity:
            return False
        self._debt += 1
        return True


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
