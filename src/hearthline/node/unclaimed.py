"""Handles attempts whose router may be lost: limits their lifetime, and asks for their adoption."""

import math
import zlib
from collections import defaultdict
from collections.abc import Collection

from hearthline.node.attempts import AttemptTable
from hearthline.node.links import Connection, LinkManager
from hearthline.protocol.link import Link
from hearthline.protocol.messages import UNCLAIMED_TIMEOUT_S, Ping
from hearthline.protocol.request_ids import parse_metro

_CLOSED_LINK_DELAY_S = 2.0
"""The delay after a link's close, by which a live owner has handed the request over itself."""
_SILENT_LINK_DELAY_S = 3.0
"""A router pings the link of an attempt until it confirms that."""
_ROUTER_TIMEOUT_S = 2.0
"""One router is asked at a time, so that their claims do not compete."""
_REPORT_DELAY_S = 2.0
"""A router reports an uncertain session this long after its last heartbeat."""


class HolderLeases:
    """Limits how long a router that cannot reach its journal may keep its attempts running.

    Another router may have ended that router's session. If this node reaches the other one, it gets
    an `Adopt` or a `Cancel`. Otherwise the request may be running again on another home.
    """

    def __init__(self, links: LinkManager) -> None:
        self._links = links
        self._renewed_at: dict[Link, float] = {}

    def record_session(self, link: Link, ping: Ping, now: float) -> None:
        """Renew the lease of `link` from the session state in `ping`.

        However late a heartbeat commits, it proves that the session lived when it was sent.
        """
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


def assign_unclaimed(
    attempts: AttemptTable, connections: Collection[Connection], now: float
) -> dict[Link, list[str]]:
    """Choose a router to adopt each unclaimed attempt. Return the request IDs for each link."""
    heard_at = {connection.link: connection.last_heard_at for connection in connections}
    request_ids = defaultdict[Link, list[str]](list)
    for attempt in attempts.list_recent_attempts(now):
        request_id, holder = attempt.key[0], attempt.route[0] if attempt.route else None
        overdue_s = now - attempt.unclaimed_since - _CLOSED_LINK_DELAY_S
        if holder:
            overdue_s = now - heard_at.get(holder, now) - _SILENT_LINK_DELAY_S
        if overdue_s < 0:
            continue
        metro = parse_metro(request_id)
        if links := [link for link in heard_at if link.peer.metro == metro and link is not holder]:
            index = zlib.crc32(request_id.encode()) + int(now / _ROUTER_TIMEOUT_S)
            request_ids[links[index % len(links)]].append(request_id)
    return request_ids
