"""The router's end of a link to one node."""

from collections.abc import Callable
from typing import Protocol, TypeAlias

from hearthline.protocol.errors import ProtocolError
from hearthline.protocol.grants import compress_grant
from hearthline.protocol.link import Link, Message
from hearthline.protocol.messages import (
    LINK_TIMEOUT_S,
    MIN_PROTOCOL_VERSION,
    PROTOCOL_VERSION,
    Cached,
    Decline,
    Events,
    Finish,
    GpuInfo,
    GpuState,
    Grant,
    Hello,
    Ping,
    Pull,
    Report,
    Stopped,
    Welcome,
)
from hearthline.router.fleet.link_health import LinkHealth, Reputation

TICK_INTERVAL_S = 0.2
"""Silence is counted in ticks, so that it grows only while the router's own loop runs."""

MAX_MESSAGES_PER_S = 10_000
"""Twice what two of the fastest GPUs send without coalescing. A dropped event counts too."""

_MAX_MESSAGE_BURST = MAX_MESSAGES_PER_S * LINK_TIMEOUT_S
_TIMEOUT_TICK_COUNT = round(LINK_TIMEOUT_S / TICK_INTERVAL_S)

NodeReply: TypeAlias = Pull | Decline | Events | Finish | Stopped


class Receiver(Protocol):
    """A reservation or an attempt that waits for a node's replies on a handle."""

    def handle_reply(self, reply: NodeReply) -> None: ...

    def handle_link_close(self, reason: str) -> None: ...


class FleetListener(Protocol):
    def add_node(self, node: "NodeLink") -> None: ...

    def remove_node(self, node: "NodeLink") -> None: ...

    def invalidate_pools(self) -> None:
        """Note that a GPU became usable or unusable."""

    def handle_gray_change(self, node: "NodeLink") -> None: ...

    def record_prefixes(self, gpu: "Gpu", fingerprints: list[int]) -> None: ...


class Gpu:
    """The latest, and always stale, view of one GPU."""

    __slots__ = (
        "class_full_share",
        "class_used_slots",
        "earlier_class_used_slots",
        "index",
        "info",
        "node",
        "state",
        "state_at",
    )

    def __init__(self, node: "NodeLink", index: int, info: GpuInfo, state: GpuState) -> None:
        self.node = node
        self.index = index
        self.info = info
        self.state = state
        self.state_at = 0.0
        self.class_used_slots = 0.0
        """The mean of `used_slots` over GPUs of similar speed."""
        self.earlier_class_used_slots = 0.0
        """The same in the previous pool."""
        self.class_full_share = 0.0
        """The share of those GPUs that have no free slot."""

    @property
    def is_full(self) -> bool:
        return self.state.used_slots >= self.state.allowed_slots


class NodeLink:
    """Passes each reply to the receiver of its handle. Replies for other handles are dropped."""

    __slots__ = (
        "_accepts_compression",
        "_counted_since",
        "_fleet",
        "_get_input_wait_s",
        "_get_time",
        "_last_handle",
        "_message_count",
        "gpus",
        "health",
        "is_open",
        "link",
        "node_id",
        "receivers",
        "reputation",
        "silent_tick_count",
    )

    def __init__(
        self,
        link: Link,
        fleet: FleetListener,
        reputation: Reputation,
        get_time: Callable[[], float],
        get_input_wait_s: Callable[[float], float],
    ) -> None:
        self.link = link
        self.node_id = link.peer.name
        self.reputation = reputation
        self.health = LinkHealth()
        self.gpus: list[Gpu] = []
        self.receivers: dict[int, Receiver] = {}
        self.is_open = True
        self.silent_tick_count = 0
        self._accepts_compression = False
        self._fleet = fleet
        self._get_time = get_time
        self._get_input_wait_s = get_input_wait_s
        self._last_handle = 0
        self._message_count = 0
        self._counted_since = get_time()

    def allocate_handle(self) -> int:
        self._last_handle += 1
        return self._last_handle

    def send_grant(self, grant: Grant) -> None:
        self.link.send(compress_grant(grant) if self._accepts_compression else grant)

    def handle_tick(self, now: float) -> None:
        self.silent_tick_count += 1
        if self.silent_tick_count > _TIMEOUT_TICK_COUNT:
            self.link.close(f"no message for {LINK_TIMEOUT_S:g} s")
        elif self.health.probe_handle is not None:
            was_gray = self.health.is_gray
            self.health.check_probe(now)
            if was_gray != self.health.is_gray:
                self._fleet.handle_gray_change(self)
        elif now >= self.health.next_probe_at:
            self.send_ping(now)

    def send_ping(self, now: float) -> None:
        """Measure the link, unless a probe is already on its way."""
        if self.gpus and self.health.probe_handle is None:
            ping_id = self.allocate_handle()
            self.health.start_probe(ping_id, now)
            self.link.send(Ping(ping_id))

    def handle_message(self, message: Message) -> None:
        self.silent_tick_count = 0
        self._message_count += 1
        if self._message_count > _MAX_MESSAGE_BURST:
            self._check_message_rate()
        try:
            # `isinstance` is slow to fail for a struct, and this runs for every frame.
            if type(message) is Events and (receiver := self.receivers.get(message.handle)):
                receiver.handle_reply(message)
            else:
                self._dispatch_message(message)
        except ProtocolError:
            self.reputation.record_fault(self._get_time())
            raise

    def handle_close(self, reason: str) -> None:
        self.is_open = False
        self.health.is_unresponsive = True
        self._fleet.remove_node(self)
        receivers, self.receivers = self.receivers, {}
        for receiver in receivers.values():
            receiver.handle_link_close(reason)

    def _check_message_rate(self) -> None:
        """This cannot wait for a tick, because a flood may keep the ticks from running."""
        now = self._get_time()
        if self._message_count > MAX_MESSAGES_PER_S * (now - self._counted_since):
            self.reputation.record_flood(now)
            raise ProtocolError(f"more than {MAX_MESSAGES_PER_S} messages per second")
        self._message_count, self._counted_since = 0, now

    def _dispatch_message(self, message: Message) -> None:
        if not self.gpus:
            if type(message) is not Hello:
                raise ProtocolError(f"{type(message).__name__} before Hello")
            self._handle_hello(message)
        elif type(message) is Report:
            self._record_states(message.ping_id, message.states)
        elif type(message) is Cached and message.gpu_index < len(self.gpus):
            self._fleet.record_prefixes(self.gpus[message.gpu_index], message.fingerprints)
        elif type(message) is Pull or type(message) is Decline:
            self._record_states(message.handle, message.states)
            self._deliver_reply(message)
        elif isinstance(message, (Finish, Events, Stopped)):
            self._deliver_reply(message)
        else:
            raise ProtocolError(f"unexpected {type(message).__name__} from a node")

    def _deliver_reply(self, reply: NodeReply) -> None:
        if receiver := self.receivers.get(reply.handle):
            receiver.handle_reply(reply)
        elif isinstance(reply, (Events, Finish)):
            self._message_count += len(reply.events)

    def _handle_hello(self, hello: Hello) -> None:
        if self.reputation.is_banned(self._get_time()):
            self.link.close("this home is temporarily banned for a flood of messages")
            return
        version = min(hello.max_version, PROTOCOL_VERSION)
        if version < max(hello.min_version, MIN_PROTOCOL_VERSION):
            raise ProtocolError(
                f"the node supports protocol versions {hello.min_version} to {hello.max_version}, "
                f"the router {MIN_PROTOCOL_VERSION} to {PROTOCOL_VERSION}"
            )
        if not hello.gpus or len(hello.gpus) != len(hello.states):
            raise ProtocolError("Hello needs at least one GPU, and one state for each")
        self.gpus = [Gpu(self, i, info, hello.states[i]) for i, info in enumerate(hello.gpus)]
        self._accepts_compression = hello.accepts_compression
        self.link.version = version
        self.link.send(Welcome(version))
        self._fleet.add_node(self)
        self.send_ping(self._get_time())

    def _record_states(self, handle: int, states: list[GpuState]) -> None:
        if len(states) != len(self.gpus):
            raise ProtocolError(f"got {len(states)} GPU states, expected {len(self.gpus)}")
        now, health = self._get_time(), self.health
        if handle == health.probe_handle:
            was_gray, was_unresponsive = health.is_gray, health.is_unresponsive
            health.finish_probe(now, self._get_input_wait_s(now))
            if was_gray != health.is_gray:
                self._fleet.handle_gray_change(self)
            if was_unresponsive:
                self._fleet.invalidate_pools()
            if now >= health.next_probe_at:
                self.send_ping(now)  # The sample needs a confirmation.
        for gpu in self.gpus:
            state = states[gpu.index]
            if state.allowed_slots and not gpu.state.allowed_slots:
                self._fleet.invalidate_pools()
            gpu.state, gpu.state_at = state, now
