"""One reservation on one GPU. Once it is pulled, it is an offer to grant or release."""

from typing import Protocol

from hearthline.protocol.errors import ProtocolError
from hearthline.protocol.messages import Decline, Pull, Release
from hearthline.router.fleet.node_link import Gpu, NodeReply

HOLD_S = 1.0
"""How long a pull holds its slot, beyond two round trips.

It covers a whole search on a lagging router, or a commit before the grant.

A grant that outlasts its hold may lose the slot, and its acknowledged request must then queue.
"""


class ReservationOwner(Protocol):
    def handle_pull(self, reservation: "Reservation", pull: Pull) -> None: ...

    def handle_decline(self, reservation: "Reservation", *, is_queued: bool) -> None:
        """Handle a node's `Decline`.

        Unless `is_queued`, the reservation has ended. A closed link also ends a pulled one.
        """


class Reservation:
    """Receives a node's replies to one `Reserve`, and passes them to its owner."""

    __slots__ = (
        "_owner",
        "answered_at",
        "cost",
        "due_at",
        "first_token_s",
        "gpu",
        "handle",
        "is_answered",
        "offered_at",
        "pull",
        "sent_at",
        "sent_rtt_s",
    )

    is_urgent = True

    def __init__(self, owner: ReservationOwner, gpu: Gpu, due_at: float, now: float) -> None:
        """The caller sends the `Reserve` with `handle`."""
        self.gpu = gpu
        self.handle = gpu.node.start_probe(now)
        self.sent_at = self.offered_at = self.answered_at = now
        self.sent_rtt_s = gpu.node.health.rtt_s
        self.due_at = due_at
        """The time of the first token that the node was asked for."""
        self.cost = 0.0
        """Estimated until the pull arrives."""
        self.is_answered = False
        self.pull: Pull | None = None
        self.first_token_s = 0.0
        """Predicted time from the grant's arrival to the engine's first token."""
        self._owner = owner
        gpu.node.add_receiver(self.handle, self)

    def predict_first_token(self, granted_at: float) -> float:
        """Return when the first token would reach the router."""
        return granted_at + self.gpu.node.health.rtt_s + self.first_token_s

    def predict_cache_miss_s(self) -> float:
        """Return the delay if the engine has evicted the prefix. A move would take longer."""
        return self.pull.cached_tokens / self.gpu.state.prefill_tokens_per_s if self.pull else 0.0

    def release(self) -> None:
        node = self.gpu.node
        if node.receivers.pop(self.handle, None):
            node.link.send(Release(self.handle))

    def handle_reply(self, reply: NodeReply) -> None:
        if type(reply) is Pull:
            if self.pull:
                raise ProtocolError("a reservation was pulled twice")
            self.pull, self.first_token_s = reply, reply.first_token_ms / 1000
            self._owner.handle_pull(self, reply)
        elif type(reply) is Decline:
            if not reply.is_queued:
                del self.gpu.node.receivers[self.handle]
            self._owner.handle_decline(self, is_queued=reply.is_queued)
        else:
            raise ProtocolError(f"{type(reply).__name__} for a reservation that was not granted")

    def handle_link_close(self, reason: str) -> None:
        self._owner.handle_decline(self, is_queued=False)
