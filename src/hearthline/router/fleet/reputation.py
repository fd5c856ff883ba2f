"""How far a router trusts one home to serve what it pulls."""

import math

from hearthline.protocol import parameters
from hearthline.router.decay import DecayingSum

_PENALTY_HALF_LIFE_S = 10.0
_LIFETIME_S = 100.0
_FAULT_PENALTY_S = 0.5
_MAX_PENALTY_S = 8.0
_TOLERATED_LATENESS_S = 0.15
_SLOW_OUTPUT_PENALTY_S = 2.0
_REPEAT_WINDOW_S = 30.0
_BAN_S = 30.0


class Reputation:
    """A penalty that adds to the cost of a node's offers. It outlives the node's link.

    The penalty decays with time, so a node needs no success to return.
    """

    __slots__ = ("_banned_until", "_lost_at", "_penalty", "expires_at", "recent_cuts")

    def __init__(self) -> None:
        self.recent_cuts = DecayingSum(parameters.CUT_TIME_CONSTANT_S)
        """Power cuts, which are no fault but predict further ones."""
        self.expires_at = -math.inf
        """The time after which the penalty and `recent_cuts` are negligible."""
        self._penalty = DecayingSum(_PENALTY_HALF_LIFE_S / math.log(2))
        self._lost_at = -math.inf
        self._banned_until = -math.inf

    def is_banned(self, now: float) -> bool:
        return now < self._banned_until

    def get_penalty_s(self, now: float) -> float:
        """Return the home's penalty.

        One second costs as much as a first token that misses the target.
        """
        return self._penalty.get_value(now)

    def has_repeated_faults(self, now: float) -> bool:
        return self.get_penalty_s(now) > _FAULT_PENALTY_S

    def record_first_token(self, lateness_s: float, now: float) -> None:
        if lateness_s > _TOLERATED_LATENESS_S:
            self._add_penalty((lateness_s - _TOLERATED_LATENESS_S) / 2, now)

    def record_rejection(self, now: float) -> None:
        """Count a refused grant. An honest node refuses one now and then, after a power cut."""
        self._add_penalty(0.1 + self.get_penalty_s(now), now)

    def record_fault(self, now: float) -> None:
        """Count an attempt that the node pulled and did not serve. Repeats double the penalty."""
        self._add_penalty(_FAULT_PENALTY_S + self.get_penalty_s(now), now)

    def record_loss(self, granted_at: float, now: float) -> None:
        """Count an attempt lost to a power cut or a closed link, as far as the router can tell.

        One real outage loses only attempts that were granted before it, and costs no rank.
        """
        if self._lost_at < granted_at < self._lost_at + _REPEAT_WINDOW_S:
            self.record_fault(now)
        self._lost_at = now

    def record_slow_output(self, now: float) -> None:
        """Raise the penalty for slow output.

        Repeats do not add up, because one pause of an engine delays all of its streams.
        """
        self._add_penalty(max(0.0, _SLOW_OUTPUT_PENALTY_S - self.get_penalty_s(now)), now)

    def record_cut(self, now: float) -> None:
        self.recent_cuts.add_amount(1, now)
        self.expires_at = now + _LIFETIME_S

    def record_flood(self, now: float) -> None:
        self._banned_until = now + _BAN_S

    def _add_penalty(self, penalty_s: float, now: float) -> None:
        self._penalty.add_amount(min(penalty_s, _MAX_PENALTY_S - self.get_penalty_s(now)), now)
        self.expires_at = now + _LIFETIME_S
