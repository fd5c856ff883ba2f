"""Measurement errors. A promise counts from a router's read, and a client sees only its send."""

from dataclasses import dataclass

SLACK_S = 0.25
"""The time that the client's and the engine's own processes may add."""


@dataclass(frozen=True, slots=True)
class Tolerances:
    reply_s: float
    """The tolerance for a call's way to the router and back."""
    backlog_s: float
    """The time from a router's resume until it has read the calls that waited."""
    late_start_s: float
    late_start_round_trips: int
    overlap_s: float
    """The tolerance for an engine that logs a stop late."""
    discarded_run_s: float
    """From a keyed call's start until the run that it may start without its key has stopped."""


REAL_TOLERANCES = Tolerances(
    reply_s=SLACK_S,
    backlog_s=1.0,
    late_start_s=SLACK_S,
    late_start_round_trips=4,
    overlap_s=SLACK_S,
    discarded_run_s=3.0,
)
SIMULATED_TOLERANCES = Tolerances(
    reply_s=0.005,
    backlog_s=0.0,
    late_start_s=0.2,
    late_start_round_trips=1,
    overlap_s=0.0,
    discarded_run_s=0.0,
)
