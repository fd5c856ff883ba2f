"""The router's end of a link to one node."""

import hashlib
import math
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple, Protocol, TypeAlias

from hearthline.protocol.capabilities import CAPABILITIES_OF_0_8_0, Capability
from hearthline.protocol.errors import ProtocolError
from hearthline.protocol.grants import compress_grant
from hearthline.protocol.link import Link, Message
from hearthline.protocol.messages import (
    IDLE_PING_INTERVAL_S,
    LINK_TIMEOUT_S,
    PROTOCOL_VERSION,
    Cached,
    Decline,
    Events,
    Finish,
    GpuCapabilities,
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
from hearthline.protocol.peer_messages import Call, Reply
from hearthline.router.fleet.link_health import LinkHealth
from hearthline.router.fleet.reputation import Reputation

TICK_INTERVAL_S = 0.2
"""Silence is counted in ticks, so that it grows only while the router's own loop runs."""

MAX_MESSAGES_PER_S = 10_000
"""Twice what two of the fastest GPUs send without coalescing. A dropped event counts too."""

_UNSUPPORTED_RELEASE_PREFIX = "0.7."
"""Agents of this release speak protocol 2, but omit token counts on which the routers rely."""
_MAX_MESSAGE_BURST = MAX_MESSAGES_PER_S * LINK_TIMEOUT_S
_PING_INTERVAL_S = 1.0
_PING_TICK_COUNT = round(_PING_INTERVAL_S / TICK_INTERVAL_S)
_TIMEOUT_TICK_COUNT = round(LINK_TIMEOUT_S / TICK_INTERVAL_S)

NodeReply: TypeAlias = Pull | Decline | Events | Finish | Stopped


class Receiver(Protocol):
    """A reservation or an attempt that waits for a node's replies on a handle."""

    is_urgent: bool
    """Whether its next reply must not wait for a poll. It never becomes true again."""

    def handle_reply(self, reply: NodeReply) -> None: ...

    def handle_link_close(self, reason: str) -> None: ...


class WorkObserver(Protocol):
    """Records a home's work. `attempt` is a `requests.attempt.Attempt`, of a higher layer."""

    def record_attempt(self, attempt: Any, result: Any) -> None:
        """Record an attempt that has ended at this router, with the argument of `Attempt.end`."""


class PollerListener(Protocol):
    watched_links: dict["NodeLink", None]
    pinged_links: list["NodeLink"]


class FleetListener(Protocol):
    @property
    def poller(self) -> PollerListener: ...

    def build_welcome(self, node: "NodeLink") -> Welcome: ...

    def add_node(self, node: "NodeLink") -> None: ...

    def remove_node(self, node: "NodeLink") -> None: ...

    def update_node(self, node: "NodeLink") -> None:
        """Note a change of the node's slots or of its link's speed."""

    def record_cut(self, node: "NodeLink", now: float) -> None: ...

    def handle_link_change(self, node: "NodeLink", now: float) -> None:
        """Note that the link has become slow or silent, or has recovered."""

    def record_prefixes(self, gpu: "Gpu", fingerprints: list[int]) -> None: ...

    def report_unclaimed(self, node: "NodeLink", request_ids: Sequence[str]) -> None: ...


class GpuKind(NamedTuple):
    """What decides which requests a GPU can serve at all. A pool has few distinct values."""

    model: str
    context_tokens: int
    is_local: bool
    capabilities: frozenset[Capability] | None
    """None until its agent has identified the engine."""
    is_assumed: bool
    """Whether the agent is of release 0.8.0, and has not reported `capabilities`."""

    def can_serve(self, required: Sequence[Capability]) -> bool:
        return (self.capabilities or frozenset()).issuperset(required)

    def may_serve(self, required: Sequence[Capability]) -> bool:
        return self.capabilities is None or self.capabilities.issuperset(required)


class Gpu:
    """The latest, and always stale, view of one GPU."""

    __slots__ = (
        "completed_at",
        "crashed_at",
        "id_hash",
        "index",
        "info",
        "is_in_partition",
        "is_withheld",
        "kind",
        "node",
        "reserve_rank",
        "reserved_until",
        "state",
        "state_at",
    )

    def __init__(self, node: "NodeLink", index: int, info: GpuInfo, state: GpuState) -> None:
        self.node = node
        self.index = index
        self.info = info
        self.kind = GpuKind(
            info.model, info.context_tokens, node.is_local, CAPABILITIES_OF_0_8_0, is_assumed=True
        )
        """Call `Fleet.update_node` after a change."""
        self.state = state
        self.state_at = 0.0
        self.completed_at = -math.inf
        """When it last completed an attempt that this router had granted."""
        self.crashed_at = -math.inf
        """When its engine last crashed during such an attempt."""
        self.id_hash = int.from_bytes(
            hashlib.sha256(f"{node.node_id}/{index}".encode()).digest()[:7]
        )
        self.is_in_partition = False
        """Whether this router prefers the GPU. See `Fleet.set_partition`."""
        self.reserved_until = -math.inf
        """The end of the latest round that has asked it, whose hold `state` does not show."""
        self.is_withheld = False
        """Whether the GPU gets no new work. Call `Fleet.update_node` after a change."""
        self.reserve_rank = 1.0
        """A rank between 0 and 1. A tenant's reserve is the GPUs below its reserve fraction."""


class NodeLink:
    """One node's GPUs, health and reputation, and the handler of its link.

    Passes each reply to the receiver of its handle. Replies for other handles are dropped.
    """

    __slots__ = (
        "_counted_since",
        "_fleet",
        "_get_input_wait_s",
        "_get_time",
        "_kept_alive_at",
        "_last_handle",
        "_message_count",
        "answered_handle",
        "gpus",
        "handle_call",
        "health",
        "hello",
        "is_local",
        "is_open",
        "is_polled",
        "link",
        "node_id",
        "observer",
        "opened_at",
        "receivers",
        "reputation",
        "silent_tick_count",
        "tick_at",
        "was_silent",
    )

    def __init__(
        self,
        link: Link,
        fleet: FleetListener,
        reputation: Reputation,
        get_time: Callable[[], float],
        get_input_wait_s: Callable[[float], float],
        *,
        is_local: bool = True,
    ) -> None:
        self.link = link
        self.node_id = link.peer.name
        self.reputation = reputation
        self.health = LinkHealth()
        self.gpus: list[Gpu] = []
        self.receivers: dict[int, Receiver] = {}
        self.is_open = True
        self.is_polled = False
        """Whether its input waits for the next step of the `LinkPoller`."""
        self.was_silent = False
        """Whether the link has closed in an outage, which the home's attempts may outlast."""
        self.is_local = is_local
        """Whether the home is in this router's metro."""
        self.hello: Hello | None = None
        self.observer: WorkObserver | None = None
        self.handle_call: Callable[[NodeLink, Call | Reply], None] | None = None
        """Gets the messages of the calls in `protocol.home_calls`."""
        self.answered_handle = 0
        """The handle of the latest probe that the node has answered."""
        self.silent_tick_count = 0
        self.tick_at = 0.0
        """The time before which `handle_tick` has nothing to do, unless the link has receivers."""
        self._fleet = fleet
        self._get_time = get_time
        self._get_input_wait_s = get_input_wait_s
        self._kept_alive_at = 0.0
        self._last_handle = 0
        self._message_count = 0
        self._counted_since = self.opened_at = get_time()

    def allocate_handle(self) -> int:
        self._last_handle += 1
        return self._last_handle

    def add_receiver(self, handle: int, receiver: Receiver) -> None:
        self.receivers[handle] = receiver
        self.watch_input()

    def watch_input(self) -> None:
        """Read each message as it arrives, for as long as `has_urgent_input`."""
        if self.is_polled:
            self.is_polled = False
            self._fleet.poller.watched_links[self] = None
            self.link.set_polled(False)

    def has_urgent_input(self) -> bool:
        for receiver in reversed(self.receivers.values()):
            if receiver.is_urgent:
                return True
        return self.health.probe_handle is not None or not self.gpus

    def send_grant(self, grant: Grant) -> None:
        self.link.send(compress_grant(grant))

    def handle_tick(self, now: float) -> None:
        health = self.health
        self.silent_tick_count += 1
        if self.silent_tick_count > _TIMEOUT_TICK_COUNT:
            self.link.close(f"no message for {LINK_TIMEOUT_S:g} s")
        elif health.probe_handle is not None:
            was_gray = health.is_gray
            is_overdue = now >= max(health.probe_sent_at, self._kept_alive_at) + _PING_INTERVAL_S
            if is_overdue and self.silent_tick_count == 1:
                # The reply waits behind output that is arriving, and the node must not time out.
                self._kept_alive_at = now
                self.link.send(Ping(self.allocate_handle()))
            if health.check_probe(now):
                self._fleet.update_node(self)
                if not was_gray:
                    self._fleet.handle_link_change(self, now)
        elif now >= health.sampled_at + _PING_INTERVAL_S:
            if self.gpus and not self.receivers:
                # An idle link skips its ticks, and times out as long after the ping as any other.
                self.silent_tick_count = _PING_TICK_COUNT
            self.send_ping(now, may_be_polled=True)

    def send_ping(self, now: float, *, may_be_polled: bool = False) -> None:
        """Measure the link, unless a probe is already on its way.

        With `may_be_polled`, a reply that precedes the next poll only confirms `LinkHealth.rtt_s`.
        """
        if self.gpus and self.health.probe_handle is None:
            if may_be_polled and self.is_polled:
                self._fleet.poller.pinged_links.append(self)
            else:
                self.watch_input()
            self.link.send(Ping(self.start_probe(now)))

    def start_probe(self, now: float) -> int:
        """Return a handle for a message that the node answers at once."""
        self._last_handle = handle = self._last_handle + 1
        if (health := self.health).probe_handle is None:
            health.probe_handle, health.probe_sent_at, self.tick_at = handle, now, now
        return handle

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
        health = self.health
        # The end of an outage can deliver a late reply just before the home's `Goodbye`.
        self.was_silent = health.is_unresponsive or health.last_sample_s > _PING_INTERVAL_S
        self.is_open, self.is_polled, health.is_unresponsive = False, False, True
        self._fleet.remove_node(self)
        receivers, self.receivers = self.receivers, {}
        for receiver in receivers.values():
            receiver.handle_link_close(reason)

    def _check_message_rate(self) -> None:
        """Raise `ProtocolError` if the node floods the link.

        This cannot wait for a tick, because a flood may keep the ticks from running.
        """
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
            if message.capabilities:
                self._record_capabilities(message.capabilities)
                self._fleet.update_node(self)
            self._record_states(message.ping_id, message.states)
            if message.unclaimed_ids:
                self._fleet.report_unclaimed(self, message.unclaimed_ids)
        elif type(message) is Cached and message.gpu_index < len(self.gpus):
            self._fleet.record_prefixes(self.gpus[message.gpu_index], message.fingerprints)
        elif type(message) is Pull or type(message) is Decline:
            self._record_states(message.handle, message.states)
            self._deliver_reply(message)
        elif isinstance(message, (Finish, Events, Stopped)):
            self._deliver_reply(message)
        elif isinstance(message, (Call, Reply)) and self.handle_call:
            self.handle_call(self, message)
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
        _check_version(hello)
        if not hello.gpus or len(hello.gpus) != len(hello.states):
            raise ProtocolError("Hello needs at least one GPU, and one state for each")
        self.gpus = [Gpu(self, i, info, hello.states[i]) for i, info in enumerate(hello.gpus)]
        self.hello = hello
        if hello.capabilities:
            self._record_capabilities(hello.capabilities)
        self.link.send(self._fleet.build_welcome(self))
        self._fleet.add_node(self)
        self.send_ping(self._get_time())

    def _record_capabilities(self, capabilities: GpuCapabilities) -> None:
        if len(capabilities) != len(self.gpus):
            raise ProtocolError(
                f"got the capabilities of {len(capabilities)} GPUs, expected {len(self.gpus)}"
            )
        for gpu, names in zip(self.gpus, capabilities, strict=True):
            known = None if names is None else frozenset(c for c in Capability if c in names)
            gpu.kind = gpu.kind._replace(capabilities=known, is_assumed=False)

    def _record_states(self, handle: int, states: list[GpuState]) -> None:
        if len(states) != len(self.gpus):
            raise ProtocolError(f"got {len(states)} GPU states, expected {len(self.gpus)}")
        now = self._get_time()
        has_changed = is_cut = is_overdrawn = False
        for gpu in self.gpus:
            state, previous_slots = states[gpu.index], gpu.state.allowed_slots
            if state.allowed_slots != previous_slots:
                has_changed = True
                is_cut |= state.allowed_slots < min(previous_slots, state.used_slots)
            is_overdrawn |= state.used_slots > state.allowed_slots
            gpu.state, gpu.state_at = state, now
        if handle == self.health.probe_handle:
            self.answered_handle = handle
            self._finish_probe(now)
        if is_overdrawn:
            # A home does not report that the work beyond its allowed slots has stopped.
            self.tick_at = min(self.tick_at, now + _PING_INTERVAL_S)
        if has_changed:
            self._fleet.update_node(self)
            if is_cut or not any(state.allowed_slots for state in states):
                self._fleet.record_cut(self, now)

    def _finish_probe(self, now: float) -> None:
        health = self.health
        was_gray, was_unresponsive = health.is_gray, health.is_unresponsive
        needs_confirmation = health.finish_probe(
            now, self._get_input_wait_s(now), was_polled=self.is_polled
        )
        self.tick_at = now + IDLE_PING_INTERVAL_S
        if was_unresponsive or was_gray != health.is_gray:
            self._fleet.update_node(self)
        if was_gray != health.is_gray:
            self._fleet.handle_link_change(self, now)
        if needs_confirmation:
            self.send_ping(now)


def _check_version(hello: Hello) -> None:
    is_supported = hello.min_version <= PROTOCOL_VERSION <= hello.max_version
    if not is_supported or hello.release.startswith(_UNSUPPORTED_RELEASE_PREFIX):
        raise ProtocolError(
            f"the node has release {hello.release or 'unknown'} and protocol versions "
            f"{hello.min_version} to {hello.max_version}, but the router needs release 0.8.0 or "
            f"later and protocol version {PROTOCOL_VERSION}"
        )
