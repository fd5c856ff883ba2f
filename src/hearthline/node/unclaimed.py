"""Chooses the routers that a node asks to adopt its attempts, before it has to stop them."""

import zlib
from collections import defaultdict
from collections.abc import Collection

from hearthline.node.attempts import AttemptTable
from hearthline.node.links import Connection
from hearthline.protocol.link import Link
from hearthline.protocol.request_ids import parse_metro

_CLOSED_LINK_DELAY_S = 2.0
"""By then a live owner has handed the request over itself."""
_SILENT_LINK_DELAY_S = 3.0
"""A router pings the link of a running attempt every second."""
_ROUTER_TIMEOUT_S = 2.0
"""One router is asked at a time, so that their claims do not compete."""


def assign_unclaimed(
    attempts: AttemptTable, connections: Collection[Connection], now: float
) -> dict[Link, list[str]]:
    """Return the IDs of the requests to report on each link."""
    heard_at = {connection.link: connection.last_heard_at for connection in connections}
    request_ids = defaultdict[Link, list[str]](list)
    for request_id, holder, unclaimed_since in attempts.list_holders(now):
        overdue_s = now - unclaimed_since - _CLOSED_LINK_DELAY_S
        if holder:
            overdue_s = now - heard_at.get(holder, now) - _SILENT_LINK_DELAY_S
        if overdue_s < 0:
            continue
        metro = parse_metro(request_id)
        if links := [link for link in heard_at if link.peer.metro == metro and link is not holder]:
            index = zlib.crc32(request_id.encode()) + int(now / _ROUTER_TIMEOUT_S)
            request_ids[links[index % len(links)]].append(request_id)
    return request_ids
