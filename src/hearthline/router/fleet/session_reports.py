"""Tells the nodes whether this router is certain to own its attempts still."""

import math
from collections.abc import Iterable

from hearthline.journal.sessions import Membership
from hearthline.protocol.messages import LINK_TIMEOUT_S, UNCLAIMED_TIMEOUT_S, Ping
from hearthline.router.fleet.node_link import NodeLink

_REPEAT_INTERVAL_S = LINK_TIMEOUT_S / 2
"""Such a link counts as idle here, but its node closes it after `LINK_TIMEOUT_S` of silence."""


class SessionReports:
    """Warns each node while the session is uncertain, and withdraws that afterwards."""

    def __init__(self, membership: Membership) -> None:
        self._membership = membership
        self._warned_nodes: dict[NodeLink, float] = {}
        """With the `Membership.renewed_at` of each one's latest warning."""
        self._repeat_at = 0.0

    def publish_state(self, nodes: Iterable[NodeLink], now: float) -> None:
        """Send a node the changes, and repeat a warning every `_REPEAT_INTERVAL_S`.

        A node without receivers may still run an attempt whose `Cancel` awaits a commit.
        """
        if self._membership.is_session_certain:
            warned_nodes, self._warned_nodes = self._warned_nodes, {}
            for node in warned_nodes:
                node.link.send(Ping(node.allocate_handle(), is_session_certain=True))
            return
        renewed_at = self._membership.renewed_at
        age_ms = math.ceil(1000 * min(now - renewed_at, UNCLAIMED_TIMEOUT_S))
        if is_repeated := now >= self._repeat_at:
            self._repeat_at = now + _REPEAT_INTERVAL_S
        for node in [n for n in nodes if is_repeated or self._warned_nodes.get(n) != renewed_at]:
            self._warned_nodes[node], handle = renewed_at, node.allocate_handle()
            node.link.send(Ping(handle, is_session_certain=False, heartbeat_age_ms=age_ms))
