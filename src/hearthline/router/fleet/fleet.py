"""The homes that are linked to this router."""

import logging
import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

from hearthline.journal.sessions import Membership
from hearthline.protocol import parameters
from hearthline.protocol.link import REPLACED_LINK_REASON, Link
from hearthline.protocol.messages import (
    LINK_TIMEOUT_S,
    PROTOCOL_VERSION,
    UNCLAIMED_TIMEOUT_S,
    Directory,
    Ping,
    Welcome,
)
from hearthline.protocol.peer_messages import Call, Reply
from hearthline.router.decay import DecayingSum
from hearthline.router.fleet.loop_lag import LoopLag
from hearthline.router.fleet.node_link import Gpu, GpuKind, NodeLink, WorkObserver
from hearthline.router.fleet.polling import LinkPoller
from hearthline.router.fleet.pools import Pool
from hearthline.router.fleet.prefixes import PrefixIndex
from hearthline.router.fleet.reputation import Reputation
from hearthline.runtime import Runtime

MAX_MODEL_COUNT = 1000
GRAY_LOG_MESSAGE = "link turned gray"
HEALED_LOG_MESSAGE = "link healed"

_CHECKED_LINK_COUNT = 8
_LINK_CHANGE_TIME_CONSTANT_S = 2.0
_REDIAL_TIMEOUT_S = 30.0
"""How long after its link has closed a node may be merely restarting."""
_ABSENCE_TIMEOUT_S = 3600.0
"""How long a node's capabilities then still make a refusal temporary."""

_REPEAT_INTERVAL_S = LINK_TIMEOUT_S / 2
"""Such a link counts as idle here, but its node closes it after `LINK_TIMEOUT_S` of silence."""

_logger = logging.getLogger(__name__)


class UnlinkedNode(NamedTuple):
    """A node whose link has closed within `_ABSENCE_TIMEOUT_S`."""

    node_id: str
    kinds: list[GpuKind]
    unlinked_at: float


class Fleet:
    """The links of homes, and their GPUs in one `Pool` for each model."""

    def __init__(self, metro: str, runtime: Runtime, *, prefix_affinity: bool) -> None:
        self.nodes: dict[str, NodeLink] = {}
        """The newest link of each node that has sent `Hello`."""
        self.node_listeners: list[Callable[[NodeLink], None]] = []
        """Called after each `Hello`, before the node can get work."""
        self.unclaimed_listeners: list[Callable[[str, Sequence[str]], None]] = []
        """Called with a node's ID and its `Report.unclaimed_ids`."""
        self.withholding_reasons: dict[str, set[str]] = {}
        """Why a node keeps its attempts and gets no new ones, by node ID."""
        self.prefixes = PrefixIndex()
        self.loop_lag = LoopLag()
        """The router's own delay, which no link must be blamed for."""
        self.recent_cuts = DecayingSum(parameters.CUT_TIME_CONSTANT_S)
        """Power cuts of this metro's homes."""
        self.recent_link_changes = DecayingSum(_LINK_CHANGE_TIME_CONSTANT_S)
        """Links that have turned gray or healed."""
        self.list_enrolled_ids: Callable[[], Iterable[str]] = tuple
        """Returns the unrevoked homes that have ever linked to a router of this metro."""
        self.observer: WorkObserver | None = None
        self.handle_call: Callable[[NodeLink, Call | Reply], None] | None = None
        """Like `observer`, it applies to the links that open after it is set."""
        self._started_at = runtime.get_time()
        self._metro = metro
        self._runtime = runtime
        self._has_prefix_affinity = prefix_affinity
        self._links: dict[NodeLink, None] = {}
        self.poller = LinkPoller(self._links, runtime.get_time)
        self._unlinked_nodes: dict[str, UnlinkedNode] = {}
        """The nodes whose links have closed, by node ID, oldest first."""
        self._reputations = defaultdict[str, Reputation](Reputation)
        self._kv_cache_bits: Mapping[str, int] = {}
        self._known_models: set[str] = set()
        self._pools: dict[str, Pool] = {}
        self._partition = 0, 1
        self._router_addresses: list[str] = []
        self._neighbour_addresses: Mapping[str, Sequence[str]] = {}

    def accept_link(self, link: Link) -> NodeLink:
        node = NodeLink(
            link,
            self,
            self._reputations[link.peer.name],
            self._runtime.get_time,
            self.loop_lag.get_input_wait_s,
            is_local=link.peer.metro == self._metro,
        )
        node.observer, node.handle_call = self.observer, self.handle_call
        self._links[node] = self.poller.watched_links[node] = None
        return node

    def add_node(self, node: NodeLink) -> None:
        previous, self.nodes[node.node_id] = self.nodes.get(node.node_id), node
        self._unlinked_nodes.pop(node.node_id, None)
        if previous:
            previous.link.close(REPLACED_LINK_REASON)
            self.update_node(previous)
        self.add_claimed_models(gpu.info.model for gpu in node.gpus)
        self._send_directory(node)
        self._assign_partition(node)
        for listener in self.node_listeners:
            listener(node)
        self.update_node(node)

    def remove_node(self, node: NodeLink) -> None:
        del self._links[node]
        self.poller.watched_links.pop(node, None)
        for gpu in node.gpus:
            self.prefixes.remove_gpu(gpu)
        if self.nodes.get(node.node_id) is node:
            del self.nodes[node.node_id]
            self._unlinked_nodes[node.node_id] = UnlinkedNode(
                node.node_id, [gpu.kind for gpu in node.gpus], self._runtime.get_time()
            )
            self.update_node(node)

    def set_withheld(self, node_id: str, reason: str, is_withheld: bool) -> None:
        """Keep a node out of the pools, for as long as any `reason` applies."""
        reasons = self.withholding_reasons.pop(node_id, set()) - {reason}
        if reasons := reasons | {reason} if is_withheld else reasons:
            self.withholding_reasons[node_id] = reasons
        if node := self.nodes.get(node_id):
            self.update_node(node)

    def update_node(self, node: NodeLink) -> None:
        node_id = node.node_id
        is_member = self.nodes.get(node_id) is node and node_id not in self.withholding_reasons
        for gpu in node.gpus:
            pool = self._pools.pop(gpu.info.model, None) or Pool()
            pool.update_gpu(gpu, is_member=is_member and not gpu.is_withheld)
            if not pool.is_empty:
                self._pools[gpu.info.model] = pool

    def record_cut(self, node: NodeLink, now: float) -> None:
        node.reputation.record_cut(now)
        if node.is_local:
            self.recent_cuts.add_amount(1, now)

    def handle_link_change(self, node: NodeLink, now: float) -> None:
        message = GRAY_LOG_MESSAGE if node.health.is_gray else HEALED_LOG_MESSAGE
        _logger.info(message, extra={"node": node.node_id})
        self.recent_link_changes.add_amount(1, now)
        # Idle links are seldom pinged. If the cause is shared, these checks spread to all of them.
        for other in self._runtime.rng.choices(list(self._links), k=_CHECKED_LINK_COUNT):
            other.send_ping(now)

    def record_prefixes(self, gpu: Gpu, fingerprints: list[int]) -> None:
        if self._has_prefix_affinity:
            self.prefixes.record_prefixes(gpu, fingerprints, self._runtime.get_time())

    def report_unclaimed(self, node: NodeLink, request_ids: Sequence[str]) -> None:
        for listener in self.unclaimed_listeners:
            listener(node.node_id, request_ids)

    def add_known_models(self, names: Iterable[str]) -> None:
        self._known_models.update(names)

    def add_claimed_models(self, names: Iterable[str]) -> None:
        if len(self._known_models) < MAX_MODEL_COUNT:
            self._known_models.update(names)

    def list_models(self) -> list[str]:
        """Return each model that a node has offered. One whose nodes are gone is merely busy."""
        return sorted(self._known_models)

    def get_pool(self, model: str) -> Pool | None:
        pool = self._pools.get(model)
        if pool and (now := self._runtime.get_time()) >= pool.reference.refresh_at:
            pool.reference.refresh_statistics(now)
        return pool

    def count_slots(self, model: str) -> int:
        pool = self._pools.get(model)
        return pool.reference.slot_count if pool else 0

    def iterate_restarting_nodes(self) -> Iterator[UnlinkedNode]:
        """Yield the nodes that may be about to link again, and are not withheld."""
        unlinked_after = self._runtime.get_time() - _REDIAL_TIMEOUT_S
        for node in reversed(self._unlinked_nodes.values()):
            if node.unlinked_at <= unlinked_after:
                return
            if node.node_id not in self.withholding_reasons:
                yield node

    def list_known_kinds(self, model: str) -> set[GpuKind]:
        """Return the kinds of the GPUs of `model`, also of those that are withheld or unlinked."""
        kinds = {gpu.kind for node in self.nodes.values() for gpu in node.gpus}
        kinds.update(*(node.kinds for node in self._unlinked_nodes.values()))
        return {kind for kind in kinds if kind.model == model}

    def has_unknown_node(self) -> bool:
        """Return whether an enrolled node may have been restarting since this router's start."""
        known_ids = self.nodes, self._unlinked_nodes, self.withholding_reasons
        return self._runtime.get_time() < self._started_at + _REDIAL_TIMEOUT_S and any(
            all(node_id not in each for each in known_ids) for node_id in self.list_enrolled_ids()
        )

    def handle_tick(self, now: float) -> None:
        unlinked_nodes = self._unlinked_nodes
        while unlinked_nodes:
            if (
                oldest := next(iter(unlinked_nodes.values()))
            ).unlinked_at > now - _ABSENCE_TIMEOUT_S:
                break
            del unlinked_nodes[oldest.node_id]
        for node in self._links:
            if now >= node.tick_at or node.receivers:
                node.handle_tick(now)

    def publish_directory(
        self, router_addresses: list[str], neighbour_addresses: Mapping[str, Sequence[str]]
    ) -> None:
        """Tell the linked homes which routers to dial, if that has changed."""
        addresses = router_addresses, neighbour_addresses
        if addresses != (self._router_addresses, self._neighbour_addresses):
            self._router_addresses, self._neighbour_addresses = addresses
            for node in self.nodes.values():
                self._send_directory(node)

    def set_partition(self, index: int, count: int) -> None:
        """Prefer part `index` of `count` parts of the metro's homes. Each router has one.

        A router then causes most changes of its own part, so its view of that part is current.
        """
        if (index, count) != self._partition:
            self._partition = index, count
            for node in self.nodes.values():
                self._assign_partition(node)

    def list_router_addresses(self) -> list[tuple[str, str]]:
        """Return the metro and the link address of each router here and at the neighbours."""
        addresses = {**self._neighbour_addresses, self._metro: self._router_addresses}
        return [(metro, address) for metro in addresses for address in addresses[metro]]

    def set_kv_cache_bits(self, bits_by_model: Mapping[str, int]) -> None:
        """Repeat each node's `Welcome` if a setting has changed. Empty is no catalogue."""
        if bits_by_model != self._kv_cache_bits:
            self._kv_cache_bits = bits_by_model
            for node in self.nodes.values():
                node.link.send(self.build_welcome(node))

    def build_welcome(self, node: NodeLink) -> Welcome:
        bit_counts = tuple(self._kv_cache_bits.get(gpu.info.model, 0) for gpu in node.gpus)
        return Welcome(
            PROTOCOL_VERSION, bit_counts if self._kv_cache_bits else (), bool(self.handle_call)
        )

    def close_links(self, reason: str) -> None:
        for node in self._links:
            node.link.close(reason)

    def _assign_partition(self, node: NodeLink) -> None:
        index, count = self._partition
        for gpu in node.gpus:
            gpu.is_in_partition = node.is_local and node.gpus[0].id_hash % count == index

    def _send_directory(self, node: NodeLink) -> None:
        if not self._router_addresses:
            return
        groups = [[address] for address in self._router_addresses]
        neighbours = {name: list(each) for name, each in self._neighbour_addresses.items()}
        node.link.send(Directory(groups, neighbours if node.is_local else None))


class SessionReports:
    """Warns each node while this router is uncertain of its session, and withdraws the warning."""

    def __init__(self, membership: Membership) -> None:
        self._membership = membership
        self._warned_nodes: dict[NodeLink, float] = {}
        """The `Membership.renewed_at` of each node's latest warning."""
        self._repeat_at = 0.0

    def publish_state(self, nodes: Iterable[NodeLink], now: float) -> None:
        """Send a node the changes, and repeat a warning every `_REPEAT_INTERVAL_S`.

        A node without receivers may still run an attempt whose `Cancel` awaits a commit.
        """
        if self._membership.is_session_certain:
            warned_nodes, self._warned_nodes = self._warned_nodes, {}
            for node in warned_nodes:
                node.link.send(Ping(node.allocate_handle(), is_session_certain=True))
            return
        renewed_at = self._membership.renewed_at
        age_ms = math.ceil(1000 * min(now - renewed_at, UNCLAIMED_TIMEOUT_S))
        if is_repeated := now >= self._repeat_at:
            self._repeat_at = now + _REPEAT_INTERVAL_S
        for node in [n for n in nodes if is_repeated or self._warned_nodes.get(n) != renewed_at]:
            self._warned_nodes[node], handle = renewed_at, node.allocate_handle()
            node.link.send(Ping(handle, is_session_certain=False, heartbeat_age_ms=age_ms))
