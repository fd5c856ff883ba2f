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
_MISSED_PING_S = 1.25
_ROUTER_TIMEOUT_S = 2.0
"""One router is asked at a time, so that their claims do not compete."""


def assign_unclaimed(
    attempts: AttemptTable, connections: Collection[Connection], now: float
) -> dict[Link, list[str]]:
    """Return the IDs of the requests to report on each link."""
    heard_at = {connection.link: connection.last_heard_at for connection in connections}
    request_ids = defaultdict[Link, list[str]](list)
    for attempt in attempts.list_recent_attempts(now):
        request_id, holder = attempt.key[0], attempt.route[0] if attempt.route else None
        overdue_s = now - attempt.unclaimed_since - _CLOSED_LINK_DELAY_S
        if holder:
            holder_heard_at = heard_at.get(holder, now)
            if not attempt.is_active() and attempt.finished_at - holder_heard_at < _MISSED_PING_S:
                continue  # The link may be silent only because it is idle.
            overdue_s = now - holder_heard_at - _SILENT_LINK_DELAY_S
        if overdue_s < 0:
            continue
        metro = parse_metro(request_id)
        if links := [link for link in heard_at if link.peer.metro == metro and link is not holder]:
            index = zlib.crc32(request_id.encode()) + int(now / _ROUTER_TIMEOUT_S)
            request_ids[links[index % len(links)]].append(request_id)
    return request_ids
