"""Tells the nodes whether this router is certain to own its attempts still."""

import math
from collections.abc import Iterable

from hearthline.journal.sessions import Membership
from hearthline.protocol.messages import UNCLAIMED_TIMEOUT_S, Ping
from hearthline.router.fleet.node_link import NodeLink


class SessionReports:
    def __init__(self, membership: Membership) -> None:
        self._membership = membership
        self._warned_nodes: dict[NodeLink, float] = {}
        """With the `Membership.renewed_at` of each one's latest warning."""

    def publish_state(self, nodes: Iterable[NodeLink], now: float) -> None:
        """Send a node only the changes.

        A node without receivers may still run an attempt whose `Cancel` awaits a commit.
        """
        if self._membership.is_session_certain:
            warned_nodes, self._warned_nodes = self._warned_nodes, {}
            for node in warned_nodes:
                node.link.send(Ping(node.allocate_handle(), is_session_certain=True))
            return
        renewed_at = self._membership.renewed_at
        age_ms = math.ceil(1000 * min(now - renewed_at, UNCLAIMED_TIMEOUT_S))
        for node in [each for each in nodes if self._warned_nodes.get(each) != renewed_at]:
            self._warned_nodes[node], handle = renewed_at, node.allocate_handle()
            node.link.send(Ping(handle, is_session_certain=False, heartbeat_age_ms=age_ms))
