"""A lower bound on a spend limit's use, which alone may end a request.

`SpendLedger.get_used` is an upper bound. It has reservations, and can count a request twice.
"""

import bisect
import collections
import itertools
import math
from collections.abc import Mapping
from typing import NamedTuple

_MAX_REPORT_DELAY_S = 2.0
"""A report describes its requests at most this long before its arrival."""
_RUNNING_TIMEOUT_S = 1.5
"""A running request no longer counts after this long without a report."""
_RETENTION_S = 60.0
_UNREAD_RETENTION_S = 6.0
"""By then the polls have an unread answer, and only they can show its delete."""
_MAX_POLL_COUNT = 64
_SUM_AGE_PER_REQUEST_S = 2e-5
"""Limits the share of CPU time that `compute_total` takes for many requests."""


class _RequestCost(NamedTuple):
    running_at: float
    """The arrival of the last report in which the request was running."""
    cost_nano_usd: int
    reported_at: float
    is_finished: bool


class KnownCosts:
    """Adds to a poll's costs the requests that still ran after that poll, so each counts once."""

    def __init__(self) -> None:
        self._polls = collections.deque([(-math.inf, 0)], _MAX_POLL_COUNT)
        """The end time and the billed and open costs of each recent poll."""
        self._requests: dict[int | str, _RequestCost] = {}
        """By reservation ID, so that an adopter's report replaces that of the earlier owner.

        An admitted completion has its request's ID.
        """
        self._total, self._computed_at = 0, -math.inf

    def add_poll(self, cost: int, now: float, *, has_all_metros: bool = False) -> None:
        """A delete lowers the open costs, which only a poll with `has_all_metros` can show."""
        if has_all_metros:
            polls = [(at, min(cost, each)) for at, each in self._polls]
            self._polls = collections.deque(polls, _MAX_POLL_COUNT)
        self._polls.append((now, cost))

    def add_report(
        self, running_costs: Mapping[int, int], finished_costs: Mapping[int, int], now: float
    ) -> None:
        for key, cost in running_costs.items():
            if not ((earlier := self._requests.get(key)) and earlier.is_finished):
                self._requests[key] = _RequestCost(now, cost, now, False)
        for key, cost in finished_costs.items():
            running_at = earlier.running_at if (earlier := self._requests.get(key)) else -math.inf
            self._requests[key] = _RequestCost(running_at, cost, now, True)

    def compute_total_without(self, reservation_id: int, now: float) -> int:
        if not (entry := self._requests.pop(reservation_id, None)):
            return self.compute_total(now)
        self._computed_at = -math.inf
        total = self.compute_total(now)
        self._requests[reservation_id], self._computed_at = entry, -math.inf
        return total

    def remove_request(self, reservation_id: int, now: float) -> None:
        """Count neither the earlier nor the later reports of a request."""
        if reservation_id in self._requests:
            self._computed_at = -math.inf
        self._requests[reservation_id] = _RequestCost(-math.inf, 0, now, True)

    def has_delivery(self, request_id: str) -> bool:
        return request_id in self._requests

    def add_delivery(
        self, request_id: str, cost: int, now: float, *, is_unread: bool = False
    ) -> None:
        """Count `cost`, which is billed after `now`. A repeat changes nothing."""
        if request_id not in self._requests:
            reported_at = now + _UNREAD_RETENTION_S - _RETENTION_S if is_unread else now
            self._requests[request_id] = _RequestCost(
                now + _MAX_REPORT_DELAY_S, cost, reported_at, True
            )
            self._total += cost

    def add_stream(self, reservation_id: int, cost: int, now: float) -> None:
        """Count a request after `remove_request`, as if it were reported as running."""
        self._requests[reservation_id] = _RequestCost(now, cost, now, False)
        self._total += cost

    def compute_total(self, now: float) -> int:
        """Return the highest sum that any poll gives, in nano-USD."""
        if now < self._computed_at + _SUM_AGE_PER_REQUEST_S * len(self._requests):
            return self._total
        self._requests = {
            key: each
            for key, each in self._requests.items()
            if now < each.reported_at + (_RETENTION_S if each.is_finished else _RUNNING_TIMEOUT_S)
        }
        requests = sorted(self._requests.values())
        times = [each.running_at - _MAX_REPORT_DELAY_S for each in requests]
        sums = [0, *itertools.accumulate(each.cost_nano_usd for each in requests)]
        self._computed_at = now
        self._total = max(
            cost + sums[-1] - sums[bisect.bisect_right(times, polled_at)]
            for polled_at, cost in self._polls
        )
        return self._total
