"""Which homes may link to this router and take work, and the state of each."""

import enum
import logging
from collections.abc import Callable, Collection

from hearthline.protocol.link import REPLACED_LINK_REASON, Identity, Link
from hearthline.registry.state import Registry, RegistryError
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.fleet.node_link import NodeLink

_UNVERIFIED_REASON = "unverified"
_FOREIGN_REASON = "foreign"

_logger = logging.getLogger(__name__)


class HomeState(enum.StrEnum):
    """The first state that applies, in this order."""

    PENDING = "pending"
    """The home has a valid enrolment token, which it has not used."""
    GONE = "gone"
    """The home is enrolled or has had a link, and now has none that answers."""
    QUARANTINED = "quarantined"
    """The home failed an audit."""
    DRAINED = "drained"
    CAPPED = "capped"
    """The power lease, or a failed engine, allows fewer slots than the home has."""
    GRAY = "gray"
    BUSY = "busy"
    """At least one slot is in use."""
    IDLE = "idle"


class Homes:
    """Refuses the links of revoked and foreign homes, and withholds drained ones."""

    def __init__(self, metro: str, fleet: Fleet) -> None:
        self.metros: dict[str, str] = {}
        """The metro of each unrevoked home that has linked since this router started, by ID."""
        self._fleet = fleet
        self._drained_ids: set[str] = set()
        self._metro = metro
        self._served_metros = {metro}
        """The metros whose homes may work for this router: its own, and its neighbours."""
        self._foreign_nodes: list[NodeLink] = []
        """The links of a former neighbour's homes. Each closes when its work has ended."""
        self.revoked_ids: Collection[str] = ()
        self.enrolled_ids: set[str] = set()
        """The enrolled homes of this metro."""
        self._registry = Registry()
        self.is_trust_revoked: Callable[[Identity], bool] = lambda home: False
        self._early_links: dict[str, Link] | None = {}
        """The links opened before the registry is first verified, by ID.

        They get no work, and may yet be refused.

        An earlier refusal could be wrong, and would make the home back off for minutes.
        """
        fleet.node_listeners += self._check_open_link, self._check_metro
        fleet.list_enrolled_ids = lambda: self.enrolled_ids

    def apply_registry(self, registry: Registry, changed_ids: Collection[str] | None) -> None:
        """Apply the registry to the homes of `changed_ids`, or to all if that is None."""
        if changed_ids is None:
            changed_ids = [*registry.homes, *registry.drained_homes, *self.metros]
            changed_ids += sorted(self.enrolled_ids | self._drained_ids)
        self._registry, self.revoked_ids = registry, registry.revoked_homes
        for node_id in changed_ids:
            home = registry.homes.get(node_id)
            is_enrolled = home and home.metro == self._metro
            (self.enrolled_ids.add if is_enrolled else self.enrolled_ids.discard)(node_id)
            is_drained = registry.drained_homes.get(node_id, False)
            if is_drained != (node_id in self._drained_ids):
                self._drained_ids ^= {node_id}
                self._fleet.set_withheld(node_id, HomeState.DRAINED, is_drained)
            if node_id in self.revoked_ids:
                self.metros.pop(node_id, None)
            if node := self._fleet.nodes.get(node_id):
                self._check_open_link(node)
        self._check_early_links()

    def set_neighbours(self, neighbours: Collection[str]) -> None:
        self._served_metros = {self._metro, *neighbours}
        self._foreign_nodes = []
        for node in self._fleet.nodes.values():
            self._check_metro(node)

    def close_foreign_links(self) -> None:
        """Close the idle links of homes whose metro is no neighbour."""
        nodes, self._foreign_nodes = self._foreign_nodes, []
        for node in nodes:
            if node.receivers:
                self._foreign_nodes.append(node)
            else:
                self.metros.pop(node.node_id, None)
                node.link.close(self._describe_foreign_metro(node.link))

    def _describe_foreign_metro(self, link: Link) -> str:
        return f"{link.peer.metro} is not a neighbour of {self._metro}"

    def _check_metro(self, node: NodeLink) -> None:
        """Withhold a linked home whose metro is no longer a neighbour, so that its work ends."""
        is_foreign = node.link.peer.metro not in self._served_metros
        if is_foreign != (_FOREIGN_REASON in self._fleet.withholding_reasons.get(node.node_id, ())):
            self._fleet.set_withheld(node.node_id, _FOREIGN_REASON, is_foreign)
        if is_foreign:
            self._foreign_nodes.append(node)

    @property
    def has_verified_registry(self) -> bool:
        return self._early_links is None

    def _check_early_links(self) -> None:
        links, self._early_links = self._early_links or {}, None
        for node_id, link in links.items():
            self.admit_link(link)
            self._fleet.set_withheld(node_id, _UNVERIFIED_REASON, False)

    def admit_link(self, link: Link) -> None:
        if self._early_links is not None:
            if (earlier := self._early_links.get(link.peer.name, link)) is not link:
                earlier.close(REPLACED_LINK_REASON)
            self._early_links[link.peer.name] = link
            self._fleet.set_withheld(link.peer.name, _UNVERIFIED_REASON, True)
        try:
            if link.peer.metro not in self._served_metros:
                raise RegistryError(self._describe_foreign_metro(link))
            if self.is_trust_revoked(link.peer):
                raise RegistryError(f"the issuer of {link.peer.name}'s certificate is revoked")
            self._registry.check_certificate(link.peer)
        except RegistryError as error:
            _logger.warning("link refused", extra={"node": link.peer.name, "error": str(error)})
            link.close(str(error))
        else:
            self.metros[link.peer.name] = link.peer.metro

    def _check_open_link(self, node: NodeLink) -> None:
        """Check a link again if its home is revoked or replaced.

        A link outlasts renewals. It joins the fleet only with its `Hello`, which may be late.
        """
        if node.node_id in self.revoked_ids or self._registry.is_replaced(node.link.peer):
            self.admit_link(node.link)

    def classify_home(self, node_id: str) -> HomeState:
        node = self._fleet.nodes.get(node_id)
        if not node or node.health.is_unresponsive:
            return HomeState.GONE
        if HomeState.QUARANTINED in self._fleet.withholding_reasons.get(node_id, ()):
            return HomeState.QUARANTINED
        if node_id in self._drained_ids:
            return HomeState.DRAINED
        if any(gpu.state.allowed_slots < gpu.info.slots for gpu in node.gpus):
            return HomeState.CAPPED
        if node.health.is_gray:
            return HomeState.GRAY
        is_busy = any(gpu.state.used_slots or gpu.state.flex_slots for gpu in node.gpus)
        return HomeState.BUSY if is_busy else HomeState.IDLE
