"""Sums whose terms fade exponentially."""

import math

_NEGLIGIBLE_VALUE = 0.01
_MIN_SWEEP_SIZE = 64


class DecayingSum:
    __slots__ = ("_time_constant_s", "_updated_at", "_value")

    def __init__(self, time_constant_s: float) -> None:
        self._time_constant_s = time_constant_s
        self._value = self._updated_at = 0.0

    def get_value(self, now: float) -> float:
        value = self._value
        return value and value * math.exp((self._updated_at - now) / self._time_constant_s)

    def add_amount(self, amount: float, now: float) -> float:
        """Return the new value."""
        self._value, self._updated_at = self.get_value(now) + amount, now
        return self._value


class DecayingSums:
    """One sum for each key. Keys whose sums have faded are dropped."""

    def __init__(self, time_constant_s: float) -> None:
        self._time_constant_s = time_constant_s
        self._sums: dict[str, DecayingSum] = {}
        self._sweep_size = _MIN_SWEEP_SIZE

    def get_value(self, key: str, now: float) -> float:
        return self._sums[key].get_value(now) if key in self._sums else 0.0

    def add_amount(self, key: str, amount: float, now: float) -> float:
        """Return the new value."""
        if key not in self._sums:
            if len(self._sums) >= self._sweep_size:
                self.collect_values(now)
            self._sums[key] = DecayingSum(self._time_constant_s)
        return self._sums[key].add_amount(amount, now)

    def collect_values(self, now: float) -> dict[str, float]:
        """Drop the negligible sums, and return the others."""
        values = {
            key: value
            for key, each in self._sums.items()
            if (value := each.get_value(now)) > _NEGLIGIBLE_VALUE
        }
        self._sums = {key: self._sums[key] for key in values}
        self._sweep_size = max(_MIN_SWEEP_SIZE, 2 * len(values))
        return values
