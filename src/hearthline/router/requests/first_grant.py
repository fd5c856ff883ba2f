"""The time limits of a new request's grant, which no stall of the router may make late.

A stall can begin between any check and the send, so the grant carries a limit that the node
enforces. A router that finds afterwards that it has stalled waits for the node's rejection. Thus a
late request is refused, and one that is running is not.
"""

from hearthline.protocol.errors import Failure
from hearthline.protocol.parameters import DELIVERY_MARGIN_S, TARGET_FIRST_TOKEN_S
from hearthline.router import failures
from hearthline.router.placement.demand import Demand
from hearthline.router.placement.reservations import Reservation

_TOLERATED_LATENESS_S = 0.15
"""How late a search may end. Only a stall of the router makes it later."""
_NODE_MARGIN_S = 0.05
"""Keeps the node's limit later than the router's, so that a timely grant is not rejected."""
_CLAIM_MARGIN_S = 0.15
"""The margin for the error of a prediction, and the hop to an entry."""
_CLAIM_SLACK_SHARE = 1 / 3
_MAX_CLAIM_WAIT_S = 0.15


def plan_first_grant(
    offer: Reservation, demand: Demand, stall_s: float, now: float
) -> tuple[float, int]:
    """Return the router's last time to send the grant, and `Grant.max_overrun_ms`.

    A node counts from its read of the reservation, which may be as late as its first reply.
    `stall_s` is the part of that reply's delay that this router may have caused.
    """
    late_at = demand.deadline_at + _TOLERATED_LATENESS_S
    send_by = late_at - max(demand.backlog_wait_s, offer.predict_first_token(now) - now)
    read_delay_s = offer.answered_at - offer.sent_at - stall_s - DELIVERY_MARGIN_S
    reject_at = late_at - demand.backlog_wait_s + _NODE_MARGIN_S
    overrun_s = reject_at - offer.due_at + 2 * offer.sent_rtt_s - max(0.0, read_delay_s)
    return send_by, round(1000 * overrun_s)


def get_refusal_time(demand: Demand) -> float:
    """Return when a refusal is due. Until then a grant may wait for a commit."""
    due_at = min(demand.deadline_at, demand.started_at + TARGET_FIRST_TOKEN_S)
    return due_at - demand.backlog_wait_s


def plan_early_grant(offer: Reservation, demand: Demand, now: float) -> float:
    """Return until when the grant of a new key waits for the commit that excludes a repeat.

    That takes only a part of the first token's slack, because the prediction may be wrong.
    """
    target_at = min(demand.deadline_at, demand.started_at + TARGET_FIRST_TOKEN_S)
    predicted_at = offer.predict_first_token(now) + demand.waited_s
    due_at = target_at if predicted_at < target_at else demand.deadline_at
    slack_s = due_at - predicted_at - _CLAIM_MARGIN_S
    return now + min(_CLAIM_SLACK_SHARE * slack_s, _MAX_CLAIM_WAIT_S)


def explain_missing_offer(demand: Demand, now: float) -> Failure:
    """Return the refusal for a search without an offer.

    A search that ends too late for a busy reply was delayed, and says nothing of the load.
    """
    due_at = demand.started_at + TARGET_FIRST_TOKEN_S
    late_at = max(demand.deadline_at, due_at) + _TOLERATED_LATENESS_S - demand.backlog_wait_s
    has_stalled = now > min(due_at, late_at)
    return failures.ROUTER_STALLED if has_stalled else failures.FLEET_BUSY
