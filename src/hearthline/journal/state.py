"""What one router knows about its journal as a whole."""

import math
from dataclasses import dataclass


@dataclass(slots=True)
class JournalState:
    time_s: float = 0.0
    """Journal time as of the last heartbeat, so it is valid during a session. See `clock.py`."""
    cluster_id: int = 0
    """The cluster ID of the store in which the latest session was started, or 0 before the first.
    """
    registry_read_at: float = -math.inf
    """Monotonic start time of the last read that showed nothing newer in the registry's cache."""
    metro: str = ""
    """The router's own."""
    router_id: str = ""
