"""What one router knows about its journal as a whole."""

import math
from dataclasses import dataclass


@dataclass(slots=True)
class JournalState:
    time_s: float = 0.0
    """Journal time as of the last heartbeat, so it is valid during a session. See `clock.py`."""
    cluster_id: int = 0
    """Of the store in which the latest session was started, or 0 before the first."""
    rejoined_cluster_id: int | None = None
    """Of the latest store in which the running routers have had the time to start sessions."""
    format_version: int | None = None
    """None until the registry has been read. While it is 1, routers of release 0.6.0 may run."""
    registry_read_at: float = -math.inf
    """Monotonic start time of the last read of the registry, or -inf if that read failed."""
    metro: str = ""
    """The router's own."""
    router_id: str = ""

    @property
    def has_format_2(self) -> bool:
        return self.format_version == 2
