"""Repeats a `Cancel` whose node had no link, for as long as the node may still run the attempt."""

import asyncio

from hearthline.protocol.messages import UNCLAIMED_TIMEOUT_S, Cancel
from hearthline.router.fleet.fleet import Fleet

_POLL_INTERVAL_S = 0.2


async def repeat_cancel(
    fleet: Fleet, node_id: str, request_id: str, attempt: int, revision: int
) -> None:
    """Send it on each new link, because that one may be lost too. A repeat has no effect."""
    last_node = None
    for _ in range(round(UNCLAIMED_TIMEOUT_S / _POLL_INTERVAL_S)):
        if (node := fleet.nodes.get(node_id)) and node is not last_node:
            node.link.send(Cancel(node.allocate_handle(), request_id, attempt, revision))
            last_node = node
        await asyncio.sleep(_POLL_INTERVAL_S)
