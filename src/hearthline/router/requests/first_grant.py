"""The grant of a new request, which no stall of the router may make late.

A stall can begin between any check and the send, so the grant carries a limit that the node
enforces. A router that finds afterwards that it has stalled waits for the node's rejection. Thus a
late request is refused, and one that is running is not.
"""

import asyncio
import math
from collections.abc import Callable
from typing import NamedTuple

from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.messages import StopReason
from hearthline.router import failures
from hearthline.router.placement.reservations import Reservation
from hearthline.router.requests.attempt import Attempt
from hearthline.router.requests.outcomes import Loss
from hearthline.runtime import Runtime

TOLERATED_LATENESS_S = 0.15
"""Only a stall of the router makes a search end this much too late."""

_NODE_MARGIN_S = 0.05
"""Keeps the node's limit later than the router's, so that a timely grant is not rejected."""
_REJECTION_TIMEOUT_S = 0.25
"""Beyond a round trip."""


class FirstGrant(NamedTuple):
    offer: Reservation
    send_by: float = math.inf
    max_overrun_ms: int | None = None
    """The node's limit, as in `Grant`."""

    async def send(
        self,
        runtime: Runtime,
        grant_offer: Callable[[Reservation, int | None], Attempt],
        late_failure: Failure,
    ) -> None:
        """Raises `RequestError`: with `late_failure` only if no engine has got the request."""
        if runtime.get_time() > self.send_by:
            raise RequestError(late_failure)
        ending = grant_offer(self.offer, self.max_overrun_ms).ending
        if runtime.get_time() <= self.send_by:
            return
        timeout_s = self.offer.gpu.node.health.rtt_s + _REJECTION_TIMEOUT_S
        await asyncio.wait([ending], timeout=timeout_s)
        await runtime.wait_for_input()
        if ending.done() and isinstance(loss := ending.result(), Loss):
            is_rejected = loss.stop_reason is StopReason.REJECTED
            raise RequestError(late_failure if is_rejected else failures.NOT_READY)


def plan_first_grant(
    offer: Reservation, deadline_at: float, waited_s: float, now: float
) -> FirstGrant:
    """`waited_s` is the request's time in its socket, which `deadline_at` does not count."""
    lead_s = max(waited_s, offer.predict_first_token(now) - now)
    send_by = deadline_at + TOLERATED_LATENESS_S - lead_s
    health = offer.gpu.node.health
    if health.is_gray:
        return FirstGrant(offer, send_by)  # After a retransmission, a move would start even later.
    reject_at = deadline_at - waited_s + TOLERATED_LATENESS_S + _NODE_MARGIN_S
    overrun_s = reject_at - offer.due_at + 2 * health.rtt_s
    return FirstGrant(offer, send_by, round(1000 * overrun_s))
