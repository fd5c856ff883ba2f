"""The homes that are linked to this router."""

import functools
import logging
import math
import zlib
from collections import defaultdict
from collections.abc import Sequence

from hearthline.protocol.link import Link
from hearthline.protocol.messages import Directory, Prefix
from hearthline.router.admission.saturation import LoopLag
from hearthline.router.fleet.link_health import Reputation
from hearthline.router.fleet.node_link import TICK_INTERVAL_S, Gpu, NodeLink
from hearthline.router.fleet.pools import Pool
from hearthline.router.fleet.prefixes import MAX_PREFIX_COUNT, PrefixIndex
from hearthline.runtime import Runtime

MAX_MODEL_COUNT = 1000
GRAY_LOG_MESSAGE = "link turned gray"
HEALED_LOG_MESSAGE = "link healed"

_POOL_MAX_AGE_S = 1.0
_REBUILD_INTERVAL_S_PER_NODE = 0.0005
"""Rebuilding takes time in proportion to the fleet, so a larger one waits longer between two."""
_SUSPECT_TICK_COUNT = round(2.5 / TICK_INTERVAL_S)
_MIN_SUSPECT_LINK_COUNT = 3

_logger = logging.getLogger(__name__)


class Fleet:
    def __init__(self, metro: str, runtime: Runtime, *, prefix_affinity: bool) -> None:
        self.nodes: dict[str, NodeLink] = {}
        """The newest link of each node that has sent `Hello`."""
        self.drained_ids: set[str] = set()
        """Nodes that keep their attempts and get no new ones."""
        self.is_mostly_silent = False
        """Most links are silent, so the fault is probably on this router's side."""
        self.loop_lag = LoopLag()
        """The router's own delay, which no link must be blamed for."""
        self._metro = metro
        self._runtime = runtime
        self._links: dict[NodeLink, None] = {}
        self._reputations = defaultdict[str, Reputation](functools.partial(Reputation, {}))
        self._prefixes = PrefixIndex(MAX_PREFIX_COUNT if prefix_affinity else 0)
        self._known_models: set[str] = set()
        self._pools: dict[str, Pool] = {}
        self._built_at = -math.inf
        self._is_stale = True
        self._router_addresses: list[str] = []
        self._neighbour_addresses: list[Sequence[str]] = []

    def accept_link(self, link: Link) -> NodeLink:
        reputation, get_time = self._reputations[link.peer.name], self._runtime.get_time
        node = NodeLink(link, self, reputation, get_time, self.loop_lag.get_input_wait_s)
        self._links[node] = None
        return node

    def add_node(self, node: NodeLink) -> None:
        if previous := self.nodes.get(node.node_id):
            previous.link.close("the node opened a newer link")
        self.nodes[node.node_id] = node
        if len(self._known_models) < MAX_MODEL_COUNT:
            self._known_models.update(gpu.info.model for gpu in node.gpus)
        self._send_directory(node)
        self.invalidate_pools()

    def remove_node(self, node: NodeLink) -> None:
        del self._links[node]
        if self.nodes.get(node.node_id) is node:
            del self.nodes[node.node_id]
            self.invalidate_pools()

    def invalidate_pools(self) -> None:
        self._is_stale = True

    def handle_gray_change(self, node: NodeLink) -> None:
        message = GRAY_LOG_MESSAGE if node.health.is_gray else HEALED_LOG_MESSAGE
        _logger.info(message, extra={"node": node.node_id})
        node.reputation.needs_trial = True
        self.invalidate_pools()

    def record_prefixes(self, gpu: Gpu, fingerprints: list[int]) -> None:
        self._prefixes.record_prefixes((gpu.node.node_id, gpu.index), fingerprints)

    def find_prefix_holder(self, model: str, prefixes: Sequence[Prefix]) -> dict[Gpu, int]:
        """Return the GPU that probably caches most of a prompt, if any, with the token count."""
        if not (holder := self._prefixes.find_holder(prefixes)):
            return {}
        (node_id, gpu_index), token_count = holder
        node = self.nodes.get(node_id)
        if not node or node_id in self.drained_ids or gpu_index >= len(node.gpus):
            return {}
        gpu = node.gpus[gpu_index]
        return {gpu: token_count} if gpu.info.model == model else {}

    def list_models(self) -> list[str]:
        """Return each model that a node has offered. One whose nodes are gone is merely busy."""
        return sorted(self._known_models)

    def get_pool(self, model: str) -> Pool | None:
        now = self._runtime.get_time()
        age_s = now - self._built_at
        min_age_s = _REBUILD_INTERVAL_S_PER_NODE * len(self.nodes) if model in self._pools else 0
        if age_s > _POOL_MAX_AGE_S or (self._is_stale and age_s >= min_age_s):
            gpus_by_model: defaultdict[str, list[Gpu]] = defaultdict(list)
            for node in self.nodes.values():
                for gpu in () if node.node_id in self.drained_ids else node.gpus:
                    gpus_by_model[gpu.info.model].append(gpu)
            self._pools = {name: Pool(gpus, self._metro) for name, gpus in gpus_by_model.items()}
            self._built_at, self._is_stale = now, False
        return self._pools.get(model)

    def handle_tick(self, now: float) -> None:
        for node in self._links:
            node.handle_tick(now)
        # Each home counts once, however many links it opens.
        silent_count = sum(n.silent_tick_count > _SUSPECT_TICK_COUNT for n in self.nodes.values())
        self.is_mostly_silent = (
            silent_count >= _MIN_SUSPECT_LINK_COUNT and silent_count > 0.8 * len(self.nodes)
        )

    def publish_directory(
        self, router_addresses: list[str], neighbour_addresses: list[Sequence[str]]
    ) -> None:
        """Tell this metro's homes which routers to dial, if that has changed."""
        addresses = router_addresses, neighbour_addresses
        if addresses != (self._router_addresses, self._neighbour_addresses):
            self._router_addresses, self._neighbour_addresses = addresses
            for node in self.nodes.values():
                self._send_directory(node)

    def close_links(self, reason: str) -> None:
        for node in self._links:
            node.link.close(reason)

    def _send_directory(self, node: NodeLink) -> None:
        if not self._router_addresses or node.link.peer.metro != self._metro:
            return
        groups = [[address] for address in self._router_addresses]
        for addresses in self._neighbour_addresses:
            # Each home starts at its own offset, which spreads homes over the neighbour's routers.
            offset = zlib.crc32(node.node_id.encode()) % len(addresses)
            groups.append([*addresses[offset:], *addresses[:offset]])
        node.link.send(Directory(groups))
