"""The homes that get no work because they failed an audit, on every router of the metro."""

import contextlib
import logging
import re

from hearthline.registry.changes import Registry, RegistryError
from hearthline.registry.models import Quarantine
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.fleet.homes import HomeState
from hearthline.router.registry.follower import RegistryFollower
from hearthline.store.interface import StoreUnavailableError

_logger = logging.getLogger(__name__)


def redact_failure(failure: str) -> str:
    """Return `failure` for a log: without its quotations, which reveal a canary's answer."""
    return re.sub("['\"].*", "[...]", failure, flags=re.DOTALL)


class Quarantines:
    def __init__(self, fleet: Fleet, registry: RegistryFollower) -> None:
        self.by_home: dict[str, Quarantine] = {}
        self._fleet = fleet
        self._registry = registry
        self._pending: dict[str, Quarantine] = {}
        """This router's decisions that the registry does not have yet."""

    async def add_home(self, node_id: str, quarantine: Quarantine) -> None:
        if node_id not in self.by_home:
            _logger.warning(
                "home quarantined",
                extra={"node": node_id, "reason": redact_failure(quarantine.reason)},
            )
            self._pending[node_id] = quarantine
            self.apply_registry()
            await self.commit_pending()

    async def commit_pending(self) -> None:
        def add_entries(registry: Registry) -> None:
            for node_id, quarantine in self._pending.items():
                registry.quarantined_homes.setdefault(node_id, quarantine)

        if self._pending:
            with contextlib.suppress(StoreUnavailableError, RegistryError):
                await self._registry.update(add_entries)

    def apply_registry(self) -> set[str]:
        """Withhold the quarantined homes, and return the IDs of those that were released."""
        committed = self._registry.current.quarantined_homes
        self._pending = {key: value for key, value in self._pending.items() if key not in committed}
        previous, self.by_home = self.by_home, committed | self._pending
        for node_id in sorted(previous.keys() ^ self.by_home.keys()):
            is_quarantined = node_id in self.by_home
            self._fleet.set_withheld(node_id, HomeState.QUARANTINED, is_quarantined)
            if is_quarantined and (node := self._fleet.nodes.get(node_id)):
                # This moves its running attempts. The home links again, and stays withheld.
                node.link.close("this home failed an audit and is quarantined")
        return previous.keys() - self.by_home.keys()
