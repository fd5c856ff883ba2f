"""How long a router that cannot reach its journal may keep its attempts running.

Another router may have ended that router's session. If this node reaches the other one, it gets
an `Adopt` or a `Cancel`. Otherwise the request may be running again on another home.
"""

import math

from hearthline.node.links import LinkManager
from hearthline.protocol.link import Link
from hearthline.protocol.messages import UNCLAIMED_TIMEOUT_S, Ping

_REPORT_DELAY_S = 2.0
"""A router reports an uncertain session this long after its last heartbeat."""


class HolderLeases:
    """The lease of each link whose router is uncertain of its session."""

    def __init__(self, links: LinkManager) -> None:
        self._links = links
        self._renewed_at: dict[Link, float] = {}

    def record_session(self, link: Link, ping: Ping, now: float) -> None:
        """However late a heartbeat commits, it proves that the session lived when it was sent."""
        if ping.is_session_certain:
            self.remove_link(link)
            return
        renewed_at = self._renewed_at.get(link, now - _REPORT_DELAY_S)
        if ping.heartbeat_age_ms is not None:
            renewed_at = max(renewed_at, now - ping.heartbeat_age_ms / 1000)
        self._renewed_at[link] = renewed_at

    def get_renewal_time(self, link: Link) -> float:
        """Return when the lease of `link` was last renewed, or infinity if it needs none."""
        return self._renewed_at.get(link, math.inf)

    def remove_link(self, link: Link) -> None:
        self._renewed_at.pop(link, None)

    def renew_leases(self, now: float) -> list[Link]:
        """Return the links whose lease has expired. Hearing from every router renews a lease."""
        for link, renewed_at in self._renewed_at.items():
            heard_at = self._links.get_oldest_contact_time(link.peer.metro)
            self._renewed_at[link] = max(renewed_at, heard_at)
        return [link for link, at in self._renewed_at.items() if now - at >= UNCLAIMED_TIMEOUT_S]
