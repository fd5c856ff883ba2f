"""What a router has learned about one home: its link's delay, and how far it can be trusted.

Both are judged on the connection that carries requests and tokens.
"""

import math

HEALTHY_RTT_S = 0.06
"""Only a slower median link stretches a default deadline."""
GRAY_RTT_S = 0.15
UNRESPONSIVE_AFTER_S = 0.5
"""A probe that is this much later than the usual round trip marks its link unresponsive.

A link is gray once a probe is that late, or a slow one and its confirmation are together.
"""

_PROBE_INTERVAL_S = 1.0
_GRAY_SAMPLE_COUNT = 2
_HEALED_SAMPLE_COUNT = 3
_RTT_SMOOTHING = 0.25
_PENALTY_HALF_LIFE_S = 10.0
_TENANT_PENALTY_LIFETIME_S = 10 * _PENALTY_HALF_LIFE_S
_FAULT_PENALTY_S = 0.5
_MAX_PENALTY_S = 8.0
_TOLERATED_LATENESS_S = 0.15
_SLOW_OUTPUT_PENALTY_S = 2.0
_REPEAT_WINDOW_S = 30.0
_BAN_S = 30.0
_TOLERATED_REFUSAL_COUNT = 3


class LinkHealth:
    """Round-trip times of one link. A probe is a ping or a reservation; one is timed at a time."""

    __slots__ = (
        "_fast_sample_count",
        "_last_elapsed_s",
        "_last_sample_s",
        "_probe_sent_at",
        "_slow_sample_count",
        "_slow_since",
        "changed_at",
        "is_gray",
        "is_unresponsive",
        "next_probe_at",
        "probe_handle",
        "response_s",
        "rtt_s",
    )

    def __init__(self) -> None:
        self.rtt_s = 0.0
        self.response_s = 0.0
        """`rtt_s` with the router's lag. It paces searches and ranks GPUs, and sets no deadline."""
        self.is_gray = False
        self.changed_at = math.inf
        """The time of the first sample, or of the last one that confirmed a change of the link."""
        self.is_unresponsive = True
        """Also true until the first sample."""
        self.probe_handle: int | None = None
        self.next_probe_at = -math.inf
        self._probe_sent_at = 0.0
        self._last_sample_s = self._last_elapsed_s = math.inf
        self._fast_sample_count = self._slow_sample_count = 0
        self._slow_since = math.inf
        """When the probe of the first of the consecutive slow samples was sent."""

    def start_probe(self, handle: int, now: float) -> None:
        if self.probe_handle is None:
            self.probe_handle, self._probe_sent_at = handle, now

    def get_overdue_s(self, now: float) -> float:
        """Return by how much the unanswered probe has exceeded the usual round trip, or 0."""
        if self.probe_handle is None:
            return 0.0
        return max(0.0, now - self._probe_sent_at - self.rtt_s)

    def check_probe(self, now: float) -> None:
        """Judge the unanswered probe, since lost segments can delay its reply without limit."""
        if self.get_overdue_s(now) > UNRESPONSIVE_AFTER_S:
            self.is_unresponsive = True
        slow_since = min(self._slow_since, self._probe_sent_at)
        if now - slow_since - self.rtt_s > UNRESPONSIVE_AFTER_S:
            self.is_gray, self._fast_sample_count = True, 0

    def finish_probe(self, now: float, input_wait_s: float = 0.0) -> None:
        """`input_wait_s` is the longest that the reply may have waited for the router's loop."""
        elapsed_s = now - self._probe_sent_at
        # That wait neither raises an estimate above `HEALTHY_RTT_S`, nor lowers a higher one.
        sample_s = min(elapsed_s, max(elapsed_s - input_wait_s, self.rtt_s, HEALTHY_RTT_S))
        is_first = self._last_sample_s == math.inf
        is_new = self._update_verdict(is_slow=sample_s > GRAY_RTT_S) or is_first
        if is_new:
            self.changed_at = now
        # The lower of two samples ignores a single retransmission or scheduling delay.
        self.rtt_s = _update_estimate(self.rtt_s, min(sample_s, self._last_sample_s), is_new=is_new)
        response_s = min(elapsed_s, self._last_elapsed_s)
        self.response_s = _update_estimate(self.response_s, response_s, is_new=is_new)
        needs_confirmation = (
            is_first
            or self._slow_sample_count == 1
            or (self.is_gray and self._fast_sample_count)
            # The lag may have hidden a slow link. One repeat adds little to a saturated router.
            or self._last_elapsed_s <= GRAY_RTT_S < elapsed_s
        )
        self._last_sample_s, self._last_elapsed_s = sample_s, elapsed_s
        self.probe_handle, self.is_unresponsive = None, False
        self.next_probe_at = now if needs_confirmation else now + _PROBE_INTERVAL_S

    def _update_verdict(self, *, is_slow: bool) -> bool:
        """Count a sample, and return whether it confirms a change of the link."""
        if is_slow:
            self._slow_sample_count, self._fast_sample_count = self._slow_sample_count + 1, 0
            self._slow_since = min(self._slow_since, self._probe_sent_at)
            has_changed = self._slow_sample_count == _GRAY_SAMPLE_COUNT
        else:
            self._slow_sample_count, self._fast_sample_count = 0, self._fast_sample_count + 1
            self._slow_since = math.inf
            has_changed = self.is_gray and self._fast_sample_count == _HEALED_SAMPLE_COUNT
        if has_changed:
            self.is_gray = is_slow
        return has_changed


class Reputation:
    """Seconds added to a node's predictions when it is ranked. It outlives the node's link.

    The penalty decays with time, so a node needs no success to return.
    """

    __slots__ = (
        "_banned_until",
        "_completed_at",
        "_lost_at",
        "_penalty_s",
        "_refusal_count",
        "_refusals_by_tenant",
        "_refused_tenants",
        "_tenant_penalties",
        "_updated_at",
        "needs_trial",
    )

    def __init__(self, refusals_by_tenant: dict[str, list[tuple["Reputation", float]]]) -> None:
        """All nodes share `refusals_by_tenant`: the last two working nodes that refused each."""
        self.needs_trial = False
        """The node's link was gray, and no offer has been taken on a healthy link since."""
        self._refusals_by_tenant = refusals_by_tenant
        self._completed_at = -math.inf
        self._refusal_count = 0
        self._penalty_s = 0.0
        self._updated_at = 0.0
        self._lost_at = -math.inf
        self._banned_until = -math.inf
        self._refused_tenants: set[str] = set()
        self._tenant_penalties: dict[str, tuple[float, float]] = {}
        """A penalty and its time, for each tenant that the node has refused recently."""

    def is_banned(self, now: float) -> bool:
        return now < self._banned_until

    def get_penalty_s(self, now: float, tenant: str | None = None) -> float:
        """Return the penalty for every request, plus that for the requests of `tenant`."""
        penalty_s = self._penalty_s and _decay_penalty(self._penalty_s, self._updated_at, now)
        if tenant in self._tenant_penalties:
            penalty_s += _decay_penalty(*self._tenant_penalties[tenant], now)
        return penalty_s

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

    def record_refusal(self, tenant: str, now: float) -> None:
        """Count a request that the node called invalid.

        A refusal is believed if another node, which completes requests, has refused that tenant
        too. Otherwise it costs rank for that tenant's requests. They may all be invalid, so a
        penalty for every request needs a second tenant.
        """
        others = [
            (reputation, refused_at)
            for reputation, refused_at in self._refusals_by_tenant.get(tenant, ())
            if reputation is not self and now - refused_at < _REPEAT_WINDOW_S
        ]
        if now - self._completed_at < _REPEAT_WINDOW_S:
            self._refusals_by_tenant[tenant] = [*others[-1:], (self, now)]
        if others:
            return
        self._add_tenant_penalty(tenant, now)
        self._refused_tenants.add(tenant)
        self._refusal_count += 1
        if self._refusal_count > _TOLERATED_REFUSAL_COUNT and len(self._refused_tenants) > 1:
            self.record_fault(now)

    def record_completion(self, now: float) -> None:
        self._completed_at, self._refusal_count = now, 0
        self._refused_tenants.clear()

    def record_slow_output(self, now: float) -> None:
        """Repeats do not add up, because one pause of an engine delays all of its streams."""
        self._add_penalty(max(0.0, _SLOW_OUTPUT_PENALTY_S - self.get_penalty_s(now)), now)

    def record_flood(self, now: float) -> None:
        self._banned_until = now + _BAN_S

    def _add_penalty(self, penalty_s: float, now: float) -> None:
        self._penalty_s = min(self.get_penalty_s(now) + penalty_s, _MAX_PENALTY_S)
        self._updated_at = now

    def _add_tenant_penalty(self, tenant: str, now: float) -> None:
        penalties = self._tenant_penalties
        previous_s = _decay_penalty(*penalties.pop(tenant, (0.0, now)), now)
        penalties[tenant] = min(2 * previous_s + _FAULT_PENALTY_S, _MAX_PENALTY_S), now
        while now - penalties[oldest := next(iter(penalties))][1] > _TENANT_PENALTY_LIFETIME_S:
            del penalties[oldest]


def _update_estimate(estimate_s: float, sample_s: float, *, is_new: bool) -> float:
    """Smooth small changes, and follow large ones at once."""
    if is_new or sample_s < estimate_s / 2 or estimate_s <= GRAY_RTT_S < sample_s:
        return sample_s
    return estimate_s + _RTT_SMOOTHING * (sample_s - estimate_s)


def _decay_penalty(penalty_s: float, updated_at: float, now: float) -> float:
    return penalty_s * math.exp2((updated_at - now) / _PENALTY_HALF_LIFE_S)
