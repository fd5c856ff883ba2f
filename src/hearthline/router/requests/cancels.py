"""The wait for the end of an attempt whose node had no link for its `Cancel`."""

import asyncio
import contextlib

from hearthline.protocol.messages import UNCLAIMED_TIMEOUT_S
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.requests.attempt import Cancellation
from hearthline.router.requests.events import AttemptStopped

_STOP_TIMEOUT_S = UNCLAIMED_TIMEOUT_S + 1.5
"""The node checks its timeouts once a second, and its engine needs time to drop the call."""
_POLL_INTERVAL_S = 0.2


async def wait_for_stop(
    fleet: Fleet, node_id: str, request_id: str, attempt: int, revision: int
) -> AttemptStopped:
    """Repeat the `Cancel` on each new link, until the node answers or has stopped by itself."""
    replies = asyncio.Queue[AttemptStopped]()
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(_STOP_TIMEOUT_S):
            while True:
                await asyncio.sleep(_POLL_INTERVAL_S)
                if node := fleet.nodes.get(node_id):
                    Cancellation(node, request_id, attempt, revision, replies.put_nowait)
                    if not (stop := await replies.get()).is_link_lost:
                        return stop
    return AttemptStopped(is_link_lost=True)
