"""How much of a limit is in use. The limit may differ from one call to the next."""

import collections
import math
from typing import Protocol

from hearthline.router.admission.rate_limits import TokenBucket

WINDOW_S = 60

_MAX_DEBT_S = 60.0
"""Limit on how long a tenant repays what the metros admitted before hearing of each other."""


class Counter(Protocol):
    def add_amount(self, amount: float, limit: float, now: float) -> None: ...

    def get_used(self, limit: float, now: float) -> float: ...

    def get_wait_s(self, used: float, limit: float, now: float) -> float:
        """Return the time until at most `used` is in use."""


class Bucket:
    """A token bucket, whose `limit` is a rate per second."""

    __slots__ = ("_bucket",)

    def __init__(self) -> None:
        self._bucket = TokenBucket()

    def add_amount(self, amount: float, limit: float, now: float) -> None:
        self._bucket.add_debt(amount, limit, 2 + _MAX_DEBT_S * limit, now)

    def get_used(self, limit: float, now: float) -> float:
        return self._bucket.add_debt(0, limit, 2 + _MAX_DEBT_S * limit, now)

    def get_wait_s(self, used: float, limit: float, now: float) -> float:
        return max(0.0, self.get_used(limit, now) - used) / limit


class Window:
    """The sum of the last `WINDOW_S`. A bucket of a minute would allow twice the limit in one."""

    __slots__ = ("_slots", "_total")

    def __init__(self) -> None:
        self._slots = collections.deque[list[float]]()
        """When each expires, and its amount. There is at most one for each second."""
        self._total = 0.0

    def add_amount(self, amount: float, limit: float, now: float) -> None:
        """Add `amount` to the window. A negative one reduces the latest amounts."""
        slots, expires_at = self._slots, math.ceil(now) + WINDOW_S
        self._total = max(0.0, self.get_used(limit, now) + amount)
        while slots and (amount < 0 or slots[-1][0] >= expires_at):
            amount += slots.pop()[1]
        if amount > 0:
            slots.append([expires_at, amount])

    def fill_evenly(self, total: float, first_expiry_at: float, last_expiry_at: float) -> None:
        """Start from a sum of which only the first and the last time are known."""
        times = range(math.ceil(first_expiry_at), 1 + math.ceil(last_expiry_at))[-WINDOW_S:]
        self._slots = collections.deque([each, total / len(times)] for each in times)
        self._total = total if times else 0.0

    def list_slots(self, now: float) -> list[tuple[float, float]]:
        """Return the time until each amount expires, with that amount."""
        return [(expires_at - now, amount) for expires_at, amount in self._slots]

    def set_slots(self, slots: list[tuple[float, float]], now: float) -> None:
        """Start from a result of `list_slots` for `now`."""
        self._slots = collections.deque([now + min(s, 1 + WINDOW_S), n] for s, n in slots)
        self._total = sum(amount for _, amount in slots)

    def get_used(self, limit: float, now: float) -> float:
        slots = self._slots
        while slots and slots[0][0] <= now:
            amount = slots.popleft()[1]
            self._total = self._total - amount if slots else 0.0
        return self._total

    def get_wait_s(self, used: float, limit: float, now: float) -> float:
        excess, wait_s = self.get_used(limit, now) - used, 0.0
        if used <= 0 and self._slots:
            return self._slots[-1][0] - now
        for expires_at, amount in self._slots:
            if excess <= 0:
                break
            excess, wait_s = excess - amount, expires_at - now
        return wait_s
