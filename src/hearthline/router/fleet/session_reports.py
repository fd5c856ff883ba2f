"""Tells the nodes whether this router is certain to own its attempts still."""

from collections.abc import Iterable

from hearthline.protocol.messages import Ping
from hearthline.router.fleet.node_link import NodeLink


class SessionReports:
    def __init__(self) -> None:
        self._warned_nodes: dict[NodeLink, None] = {}

    def publish_state(self, nodes: Iterable[NodeLink], *, is_certain: bool) -> None:
        """Send a node only the changes of `is_certain`.

        A node without receivers may still run an attempt whose `Cancel` awaits a commit.
        """
        if is_certain:
            changed_nodes, self._warned_nodes = list(self._warned_nodes), {}
        else:
            changed_nodes = [n for n in nodes if n not in self._warned_nodes]
            self._warned_nodes |= dict.fromkeys(changed_nodes)
        for node in changed_nodes:
            node.link.send(Ping(node.allocate_handle(), is_session_certain=is_certain))
