"""The homes that get no work because they failed an audit, on every router of the metro."""

import asyncio
import contextlib
import logging
import re

from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.registry.entries import Change
from hearthline.registry.home_changes import MAX_REASON_LENGTH, QuarantineHome
from hearthline.registry.models import Quarantine
from hearthline.registry.state import Registry, RegistryError
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.fleet.homes import HomeState
from hearthline.router.registry.follower import RegistryFollower

_RETRY_DELAY_S = 1.0

_logger = logging.getLogger(__name__)


def redact_failure(failure: str) -> str:
    """Return `failure` for a log: without its quotations, which reveal a canary's answer."""
    return re.sub("['\"].*", "[...]", failure, flags=re.DOTALL)


class Quarantines:
    def __init__(self, metro: str, fleet: Fleet, registry: RegistryFollower) -> None:
        self._metro = metro
        self.by_home: dict[str, Quarantine] = {}
        self._fleet = fleet
        self._registry = registry
        self._has_pending = asyncio.Event()
        self._pending: dict[str, Quarantine] = {}
        """The router's own decisions that the registry does not have yet."""

    def add_home(self, node_id: str, quarantine: Quarantine) -> None:
        if node_id not in self.by_home:
            _logger.warning(
                "home quarantined",
                extra={"node": node_id, "reason": redact_failure(quarantine.reason)},
            )
            self._pending[node_id] = quarantine
            self._has_pending.set()
            self.apply_registry()

    async def run(self) -> None:
        """Add this router's decisions to the registry. They apply here before that."""
        while True:
            await self._has_pending.wait()
            self._has_pending.clear()
            while self._pending:
                with contextlib.suppress(ObjectStoreUnavailableError, RegistryError):
                    await self._registry.append_changes(self._build_changes)
                await asyncio.sleep(_RETRY_DELAY_S)

    def _build_changes(self, registry: Registry) -> list[Change]:
        return [
            QuarantineHome(node_id, quarantine.reason[:MAX_REASON_LENGTH])
            for node_id, quarantine in self._pending.items()
            if node_id in registry.homes
        ]

    def apply_registry(self) -> set[str]:
        """Withhold the quarantined homes, and return the IDs of those that were released."""
        registry = self._registry.current
        committed = {
            name.partition("/")[0]: quarantine
            for name, quarantine in registry.quarantines.items()
            if name.partition("/")[2] in ("", self._metro)
        }
        self._pending = {
            node_id: quarantine
            for node_id, quarantine in self._pending.items()
            if node_id not in committed and node_id not in registry.revoked_homes
        }
        previous, self.by_home = self.by_home, committed | self._pending
        for node_id in sorted(previous.keys() ^ self.by_home.keys()):
            is_quarantined = node_id in self.by_home
            self._fleet.set_withheld(node_id, HomeState.QUARANTINED, is_quarantined)
            if is_quarantined and (node := self._fleet.nodes.get(node_id)):
                # This moves its running attempts. The home links again, and stays withheld.
                node.link.close("this home failed an audit and is quarantined")
        return previous.keys() - self.by_home.keys()
