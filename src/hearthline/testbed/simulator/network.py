"""Links as TCP presents them: ordered and reliable, so that loss shows only as delay.

A lost segment holds back everything behind it until its retransmission. Across a partition the
sender retransmits with exponential backoff, and neither end is told. Congestion control is not
modelled.
"""

import asyncio
import contextlib
import math
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any

from hearthline.protocol.errors import ProtocolError
from hearthline.protocol.framing import FrameDecoder, encode_frame
from hearthline.protocol.link import CONNECTION_LOST, HandlerFactory, Identity, LinkHandler, Message
from hearthline.protocol.tls_network import CONNECT_TIMEOUT_S
from hearthline.testbed.simulator.cpu import MESSAGE_COST_S
from hearthline.testbed.simulator.scheduler import Process, ProcessState, Scheduler

_MIN_RETRANSMISSION_TIMEOUT_S = 0.2
_MAX_RETRANSMISSION_TIMEOUT_S = 120.0
_MAX_LOSS_RETRY_COUNT = 10
_SEGMENT_BYTES = 1400
_PACKET_OVERHEAD_BYTES = 74
"""IP, TCP and TLS headers."""


@dataclass(slots=True, eq=False)
class Host:
    """A machine and its access link. The fields may change at any time."""

    name: str
    metro: str
    rtt_s: float = 0.0
    loss: float = 0.0
    """Probability that a packet is lost, in each direction."""
    uplink_bytes_per_s: float = math.inf
    is_partitioned: bool = False
    unreachable_hosts: list["Host"] = field(default_factory=list)
    """The hosts to which this one's packets are dropped."""
    uplink_free_at: float = 0.0
    site: int = 0
    site_rtt_s: float = 0.0
    """The round-trip time to site 0 of the metro, where the homes and the backbone are."""

    def get_site_rtt_s(self, other: "Host") -> float:
        """Return the part of the RTT to `other` that lies between sites."""
        if self.metro != other.metro:
            return self.site_rtt_s + other.site_rtt_s
        return 0.0 if self.site == other.site else max(self.site_rtt_s, other.site_rtt_s)


@contextlib.contextmanager
def cut_routes(host: Host, others: Sequence[Host]) -> Iterator[None]:
    """Drop the packets between `host` and `others`, and no other packets."""
    for other in others:
        host.unreachable_hosts.append(other)
        other.unreachable_hosts.append(host)
    yield
    for other in others:
        host.unreachable_hosts.remove(other)
        other.unreachable_hosts.remove(host)


class Channel:
    """One direction of a TCP connection. It carries callbacks to the receiving process."""

    __slots__ = (
        "_base_rtt_s",
        "_blocked",
        "_destination",
        "_last_arrival_at",
        "_receiver",
        "_rng",
        "_scheduler",
        "_source",
    )

    def __init__(
        self, fabric: "Fabric", source: Host, destination: Host, receiver: Process
    ) -> None:
        self._scheduler = fabric.scheduler
        self._rng = fabric.rng
        self._source = source
        self._destination = destination
        self._receiver = receiver
        self._base_rtt_s = fabric.get_base_rtt_s(source, destination)
        self._last_arrival_at = 0.0
        self._blocked: deque[tuple[Callable[..., object], tuple[Any, ...]]] | None = None

    def transmit(self, size_bytes: int, callback: Callable[..., object], *args: Any) -> None:
        source, destination = self._source, self._destination
        now = self._scheduler.now
        sent_at = source.uplink_free_at if source.uplink_free_at > now else now
        sent_at += (size_bytes + _PACKET_OVERHEAD_BYTES) / source.uplink_bytes_per_s
        source.uplink_free_at = sent_at
        rtt_s = self._base_rtt_s + source.rtt_s + destination.rtt_s
        arrival_at = sent_at + rtt_s / 2
        if loss := source.loss + destination.loss:
            arrival_at += self._draw_recovery_delay_s(size_bytes, loss, rtt_s)
        if self._last_arrival_at < arrival_at == now:
            self._receiver.deliver(self._receive, callback, args)
        else:
            self._last_arrival_at = max(self._last_arrival_at, arrival_at)
            self._receiver.deliver_at(self._last_arrival_at, self._receive, callback, args)

    def _draw_recovery_delay_s(self, size_bytes: int, loss: float, rtt_s: float) -> float:
        """Return a random delay from packet loss.

        Later segments reveal a loss within one RTT. Loss of the last one needs a timeout.
        """
        draw = self._rng.random
        delay_s = rtt_s if draw() > (1 - min(loss, 1)) ** (size_bytes // _SEGMENT_BYTES) else 0.0
        timeout_s = rtt_s + _MIN_RETRANSMISSION_TIMEOUT_S
        for _ in range(_MAX_LOSS_RETRY_COUNT):
            if draw() >= loss:
                break
            delay_s += timeout_s
            timeout_s *= 2
        return delay_s

    def _is_cut(self) -> bool:
        source, destination = self._source, self._destination
        is_partitioned = source.is_partitioned or destination.is_partitioned
        return is_partitioned or destination in source.unreachable_hosts

    def _receive(self, callback: Callable[..., object], args: tuple[Any, ...]) -> None:
        if self._blocked is not None:
            self._blocked.append((callback, args))
        elif self._is_cut():
            self._blocked = deque([(callback, args)])
            rtt_s = self._base_rtt_s + self._source.rtt_s + self._destination.rtt_s
            self._schedule_retransmission(rtt_s + _MIN_RETRANSMISSION_TIMEOUT_S)
        else:
            callback(*args)

    def _schedule_retransmission(self, timeout_s: float) -> None:
        self._receiver.deliver_at(self._scheduler.now + timeout_s, self._retransmit, timeout_s)

    def _retransmit(self, timeout_s: float) -> None:
        if self._is_cut():
            self._schedule_retransmission(min(2 * timeout_s, _MAX_RETRANSMISSION_TIMEOUT_S))
            return
        while self._blocked and self._receiver.state is ProcessState.RUNNING:
            callback, args = self._blocked.popleft()
            callback(*args)
        if self._blocked:
            self._schedule_retransmission(0.0)
        else:
            self._blocked = None


MessageObserver = Callable[["SimulatedLink", Message], None]


class SimulatedLink:
    """One end of a link. It implements `protocol.link.Link`."""

    unsent_byte_count = 0
    """A `Channel` has no write buffer."""
    received_byte_count = 0
    """A `Channel` delivers only whole messages."""
    remote: "SimulatedLink"
    _handler: LinkHandler

    def __init__(self, owner: "SimulatedNetwork", peer: "SimulatedNetwork") -> None:
        self.owner = owner
        self.peer = peer.identity
        self._fabric = owner.fabric
        self._channel = Channel(owner.fabric, owner.host, peer.host, peer.process)
        self._decoder = FrameDecoder()
        self._deferred: list[Message] = []
        self._is_polled = False
        self._unread: list[tuple[Callable[[Any], None], object]] = []
        """The arrivals that wait for a poll."""
        self._is_open = False

    def open(self, create_handler: HandlerFactory) -> None:
        self._is_open = True
        self.owner.links[self] = None
        self._handler = create_handler(self)

    def send(self, message: Message) -> None:
        if not self._is_open:
            return
        if self._deferred:
            self._send_deferred()
        self.owner.process.charge_time(MESSAGE_COST_S)
        frame, remote = encode_frame(message), self.remote
        if self._fabric.uses_codec:
            self._channel.transmit(len(frame), remote._arrive, remote._receive_frame, frame)
        else:
            self._channel.transmit(len(frame), remote._arrive, remote._receive_message, message)

    def defer(self, message: Message) -> None:
        self._deferred.append(message)

    def set_polled(self, is_polled: bool) -> None:
        self._is_polled = is_polled
        if self._unread and not is_polled:
            self.owner.process.call_soon(self.read_input)

    def read_input(self) -> None:
        self.owner.unread_links.pop(self, None)
        unread, self._unread = self._unread, []
        for receive, argument in unread:
            receive(argument)

    def close(self, reason: str) -> None:
        self._send_deferred()
        self.close_socket(reason, f"closed by peer: {reason}")

    def close_socket(self, reason: str, peer_reason: str) -> None:
        """Close as the kernel does for a dead process, which loses its deferred messages."""
        if self._is_open:
            remote = self.remote
            self._channel.transmit(0, remote._arrive, remote.end_link, peer_reason)
            self.end_link(reason)

    def reset(self) -> None:
        """Break the connection as a NAT does: data in flight is lost, and both ends are told."""
        for link in (self, self.remote):
            reason = f"{CONNECTION_LOST}: reset"
            link.owner.process.deliver_at(self._fabric.scheduler.now, link.end_link, reason)

    def end_link(self, reason: str) -> None:
        if self._is_open:
            self._is_open = False
            del self.owner.links[self]
            # `create_handler` may close the link before it has returned the handler.
            self.owner.process.call_soon(lambda: self._handler.handle_close(reason))

    def finish_handshake(self, listener: "_Listener") -> None:
        self._channel.transmit(0, self.remote.open, listener.create_handler)

    def _send_deferred(self) -> None:
        deferred, self._deferred = self._deferred, []
        for message in deferred:
            self.send(message)

    def _arrive(self, receive: Callable[[Any], None], argument: object) -> None:
        if self._is_polled or self._unread:
            self._unread.append((receive, argument))
            self.owner.unread_links[self] = None
        else:
            receive(argument)

    def _receive_frame(self, frame: bytes) -> None:
        for message in self._decoder.decode_messages(frame):
            self._receive_message(message)

    def _receive_message(self, message: Message) -> None:
        if not self._is_open:
            return
        self.owner.process.charge_time(MESSAGE_COST_S)
        try:
            self._handler.handle_message(message)
        except ProtocolError as error:
            # Every simulated peer runs production code, so this is a bug at one end.
            raise ProtocolError(f"{self.peer.name} sent {message!r}: {error}") from error
        for observer in self._fabric.observers:
            observer(self, message)


@dataclass(frozen=True, slots=True)
class _Listener:
    network: "SimulatedNetwork"
    create_handler: HandlerFactory


class Fabric:
    """The network between all hosts."""

    def __init__(
        self, scheduler: Scheduler, backbone_rtts_ms: dict[str, float], *, uses_codec: bool
    ) -> None:
        self.scheduler = scheduler
        self.rng = scheduler.create_rng("network")
        self.uses_codec = uses_codec
        """Whether receivers decode frames. Otherwise they get the sender's message object."""
        self.listeners: dict[str, _Listener] = {}
        self.observers: list[MessageObserver] = []
        """Called with the receiving end after it has handled each message."""
        self._backbone_rtts_ms = backbone_rtts_ms

    def get_base_rtt_s(self, source: Host, destination: Host) -> float:
        """Return the RTT between two hosts without their access links."""
        site_rtt_s = source.get_site_rtt_s(destination)
        if source.metro == destination.metro:
            return site_rtt_s
        rtts_ms = self._backbone_rtts_ms
        return site_rtt_s + (rtts_ms[source.metro] + rtts_ms[destination.metro]) / 1000


class SimulatedNetwork:
    """The sockets of one process. It implements `protocol.link.Network`."""

    def __init__(self, fabric: Fabric, host: Host, process: Process, identity: Identity) -> None:
        self.fabric = fabric
        self.host = host
        self.process = process
        self.identity = identity
        self.links: dict[SimulatedLink, None] = {}
        self.unread_links: dict[SimulatedLink, None] = {}
        self.is_listening = False
        process.exit_callbacks[self._close_links] = None

    def listen(self, address: str, create_handler: HandlerFactory) -> None:
        self.is_listening = True
        self.fabric.listeners[address] = _Listener(self, create_handler)

    def poll_links(self) -> None:
        for link in list(self.unread_links):
            link.read_input()

    async def dial(self, address: str, create_handler: HandlerFactory) -> None:
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            listener = self.fabric.listeners.get(address)
            if listener is None:
                raise ConnectionRefusedError(f"nothing listens on {address}")
            server = listener.network
            await self._exchange_packets(server.host, self.fabric.scheduler.main_process)
            if not server.is_listening:
                raise ConnectionRefusedError(f"nothing listens on {address}")
            await self._exchange_packets(server.host, server.process)
        link, server_link = SimulatedLink(self, server), SimulatedLink(server, self)
        link.remote, server_link.remote = server_link, link
        link.finish_handshake(listener)
        link.open(create_handler)
        if server.process.has_exited:
            link.reset()

    async def _exchange_packets(self, host: Host, responder: Process) -> None:
        """Wait for one round trip. The kernel answers a SYN, and the process a TLS handshake."""
        reply = asyncio.Event()
        reply_channel = Channel(self.fabric, host, self.host, self.process)
        Channel(self.fabric, self.host, host, responder).transmit(
            0, reply_channel.transmit, 0, reply.set
        )
        await reply.wait()

    def _close_links(self) -> None:
        self.is_listening = False
        for link in list(self.links):
            link.close_socket("process exited", f"{CONNECTION_LOST}: end of stream")
