"""The round-trip time of one home's link, measured on the connection that carries its tokens."""

import math

from hearthline.protocol import parameters

GRAY_RTT_S = 0.15


class LinkHealth:
    """Measures one link's round-trip time, and whether it is gray.

    A probe is a ping or a reservation. One is timed at a time.
    """

    __slots__ = (
        "is_gray",
        "is_unresponsive",
        "last_sample_s",
        "probe_handle",
        "probe_sent_at",
        "rtt_s",
        "sampled_at",
    )

    def __init__(self) -> None:
        self.rtt_s = 0.0
        self.is_unresponsive = True
        """A probe is `PROBE_TIMEOUT_S` overdue, or none has been answered yet."""
        self.is_gray = False
        """A probe is that overdue, or `rtt_s` exceeds `GRAY_RTT_S`. Ranking does not use this."""
        self.probe_handle: int | None = None
        self.probe_sent_at = math.inf
        """Infinite while no probe is on its way."""
        self.sampled_at = -math.inf
        self.last_sample_s = math.inf

    def check_probe(self, now: float) -> bool:
        """Return whether the unanswered probe has just made the link unresponsive."""
        timeout_at = self.probe_sent_at + self.rtt_s + parameters.PROBE_TIMEOUT_S
        if self.is_unresponsive or now <= timeout_at:
            return False
        self.is_unresponsive = self.is_gray = True
        return True

    def finish_probe(
        self, now: float, input_wait_s: float = 0.0, *, was_polled: bool = False
    ) -> bool:
        """Take a sample, and return whether it is so far from `rtt_s` that another should follow.

        `input_wait_s` is the longest that the reply may have waited for the router's event loop.
        It neither raises `rtt_s` above `HEALTHY_RTT_S`, nor lowers a higher one.
        A reply that `was_polled` has arrived at any time since the probe, and raises nothing.
        """
        elapsed_s, rtt_s, healthy_s = now - self.probe_sent_at, self.rtt_s, parameters.HEALTHY_RTT_S
        sample_s = min(elapsed_s, max(elapsed_s - input_wait_s, rtt_s, healthy_s))
        if was_polled:
            sample_s = min(sample_s, rtt_s)
        is_first = self.last_sample_s == math.inf
        # The lower of two samples ignores a single retransmission or scheduling delay.
        filtered_s = min(sample_s, self.last_sample_s)
        is_jitter = rtt_s / 2 < filtered_s < 2 * rtt_s
        self.rtt_s = rtt_s = (rtt_s + filtered_s) / 2 if is_jitter else filtered_s
        self.is_gray, self.is_unresponsive = rtt_s > GRAY_RTT_S, False
        self.probe_handle, self.probe_sent_at = None, math.inf
        self.last_sample_s, self.sampled_at = sample_s, now
        return is_first or sample_s > rtt_s + healthy_s
