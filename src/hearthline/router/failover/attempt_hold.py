"""Keeps a claimed request's attempt running while its new owner still waits for the prompt."""

import asyncio

from hearthline.journal.requests import VersionedRecord
from hearthline.journal.sessions import Membership
from hearthline.protocol.messages import Adopt, Release
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.fleet.node_link import NodeLink, NodeReply

_CHECK_INTERVAL_S = 0.2
"""Most prompts are read sooner, and so cost no second replay."""


class _Hold:
    """Adopts an attempt and discards its events. As a receiver, it keeps the link pinged."""

    is_urgent = False

    def __init__(self, node: NodeLink, current: VersionedRecord) -> None:
        self.node, self._handle = node, node.allocate_handle()
        node.add_receiver(self._handle, self)
        attempt = current.record.attempt
        node.link.send(Adopt(self._handle, current.request_id, attempt, current.revision))

    def release(self) -> None:
        if self.node.receivers.pop(self._handle, None):
            self.node.link.send(Release(self._handle, is_attempt=True))

    def handle_reply(self, reply: NodeReply) -> None:
        """The node repeats every reply for the request's own `Adopt`."""

    def handle_link_close(self, reason: str) -> None:
        """`hold_attempt` notices the next link."""


async def hold_attempt(fleet: Fleet, membership: Membership, current: VersionedRecord) -> None:
    """Hold the attempt of `current` at its node, until cancelled or the owner's session ends."""
    hold = None
    try:
        await asyncio.sleep(_CHECK_INTERVAL_S)
        while membership.session_id == current.record.owner:
            node = fleet.nodes.get(current.record.node_id or "")
            if node and not (hold and hold.node is node):
                hold = _Hold(node, current)
            await asyncio.sleep(_CHECK_INTERVAL_S)
    finally:
        if hold:
            hold.release()
