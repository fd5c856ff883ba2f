"""Keeps a router's copy of the revocations across its restarts, so that no restore undoes one."""

import asyncio
import logging

from hearthline.registry.client import RegistryClient
from hearthline.registry.revocation_log import RevocationLog

_ENTRIES_PER_WRITE = 1000
_RETRY_DELAY_S = 10.0

_logger = logging.getLogger(__name__)


class RevocationWriter:
    def __init__(self, registry: RegistryClient, log: RevocationLog) -> None:
        """Add the entries of `log` to `registry`, which writes back those that the store lacks."""
        self._log = log
        self._revocations = registry.cache.revocations
        self._lock = asyncio.Lock()
        self._has_change = asyncio.Event()
        try:
            for entry in log.read_entries():
                registry.cache.add_unwritten(entry)
        except OSError as error:
            _log_error(error)
        self._written_count = len(self._revocations)
        registry.add_listener(self._handle_change)

    async def run(self) -> None:
        while True:
            await self._has_change.wait()
            self._has_change.clear()
            while not await self.write_revocations():
                await asyncio.sleep(_RETRY_DELAY_S)

    async def write_revocations(self) -> bool:
        """Return whether the log has every revocation of the registry's copy."""
        if self._written_count == len(self._revocations):
            return True
        async with self._lock:
            while entries := self._revocations[
                self._written_count : self._written_count + _ENTRIES_PER_WRITE
            ]:
                try:
                    await self._log.write_entries(entries)
                except OSError as error:
                    self._written_count = 0
                    _log_error(error)
                    return False
                self._written_count += len(entries)
        return True

    def _handle_change(self, changed_kinds: set[str]) -> None:
        if self._written_count < len(self._revocations):
            self._has_change.set()


def _log_error(error: OSError) -> None:
    _logger.warning("revocation log is unusable", extra={"error": str(error)})
