"""What one router knows about its journal as a whole."""

import math
from dataclasses import dataclass

from hearthline.store import keys
from hearthline.store.interface import PRESENT, Condition

NO_EPOCH: Condition = keys.EPOCH, PRESENT
"""The epoch of a router without a session. It never holds."""


@dataclass(slots=True)
class JournalState:
    time_s: float = 0.0
    """Journal time as of the last heartbeat, so it is valid during a session. See `clock.py`."""
    cluster_id: int = 0
    """The cluster ID of the store in which the latest session was started, or 0 before the first.
    """
    epoch: Condition = NO_EPOCH
    """The session's latest epoch. See `epochs.py`."""
    registry_read_at: float = -math.inf
    """Monotonic start time of the last read that showed nothing newer in the registry's cache."""
    metro: str = ""
    """The router's own."""
    router_id: str = ""
