"""How long a router that cannot reach its journal may keep its attempts running.

Another router may have ended that router's session. If this node reaches the other one, it gets
an `Adopt` or a `Cancel`. Otherwise the request may be running again on another home.
"""

from hearthline.node.links import LinkManager
from hearthline.protocol.link import Link
from hearthline.protocol.messages import UNCLAIMED_TIMEOUT_S

_REPORT_DELAY_S = 2.0
"""A router reports an uncertain session this long after its last heartbeat."""


class HolderLeases:
    def __init__(self, links: LinkManager) -> None:
        self._links = links
        self._renewed_at: dict[Link, float] = {}
        """Of the links whose router is uncertain of its session."""

    def record_session(self, link: Link, is_certain: bool, now: float) -> None:
        if is_certain:
            self.remove_link(link)
        else:
            self._renewed_at.setdefault(link, now - _REPORT_DELAY_S)

    def remove_link(self, link: Link) -> None:
        self._renewed_at.pop(link, None)

    def renew_leases(self, now: float) -> list[Link]:
        """Return the links whose lease has expired. Hearing from every router renews a lease."""
        for link, renewed_at in self._renewed_at.items():
            heard_at = self._links.get_oldest_contact_time(link.peer.metro)
            self._renewed_at[link] = max(renewed_at, heard_at)
        return [link for link, at in self._renewed_at.items() if now - at >= UNCLAIMED_TIMEOUT_S]
