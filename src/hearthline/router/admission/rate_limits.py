"""A token bucket, and the budget of a router's hedges."""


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
