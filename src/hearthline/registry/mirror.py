"""A router's own copy of the log's entries, from which lost ones return to the object store."""

import asyncio
import contextlib
import logging

from hearthline.archive.concurrency import map_concurrently
from hearthline.objects.interface import ObjectStore, ObjectStoreUnavailableError
from hearthline.registry.entries import Position
from hearthline.registry.log import RegistryLog
from hearthline.registry.segments import get_entry_path
from hearthline.registry.state import RegistryError

_COPY_INTERVAL_S = 0.5
_RESTORE_BATCH_COUNT = 256

_logger = logging.getLogger(__name__)


class LogMirror:
    """Keeps the signed bytes in `copies`, so that a restore needs no trust in this router."""

    def __init__(self, log: RegistryLog, objects: ObjectStore, copies: ObjectStore) -> None:
        self._log = log
        self._objects = objects
        self._copies = copies
        self._position = Position()
        """The position after the entries of `copies` that this process has read or written."""
        self._lock = asyncio.Lock()

    async def run(self) -> None:
        while True:
            await asyncio.sleep(_COPY_INTERVAL_S)
            try:
                with contextlib.suppress(ObjectStoreUnavailableError):
                    await self.copy_entries()
            except RegistryError as error:
                _logger.error("registry log is not mirrored", extra={"error": str(error)})
                return

    async def copy_entries(self) -> int:
        """Copy every entry that the router has applied, and return their number.

        Raises `ObjectStoreUnavailableError`, or `RegistryError` if the copies are of another log.
        """
        async with self._lock:
            while self._position.number < self._log.position.number:
                recent = {before.number: data for before, data in self._log.recent_entries}
                for number in range(self._position.number, self._log.position.number):
                    data = await self._copy_entry(number, recent.get(number))
                    self._position = self._position.add_entry(data)
            if self._position.chain_hash != self._log.position.chain_hash:
                raise RegistryError(
                    "this router's mirror differs from its registry; delete the file "
                    "registry-ROUTER_ID.db, and restart it"
                )
            return self._position.number

    async def restore_entries(self, end_number: int) -> tuple[int, int]:
        """Create the absent ones of the last entries below `end_number`.

        Return the first number that was checked, and the count of created entries. The order is
        descending, so that no router with fewer entries takes a gap for the log's end.
        """
        end_number = min(end_number, await self.copy_entries())
        start_number = max(0, end_number - _RESTORE_BATCH_COUNT)
        paths = [get_entry_path(number) for number in reversed(range(start_number, end_number))]
        stored_objects, count = await map_concurrently(self._objects.get_object, paths), 0
        for path, stored in zip(paths, stored_objects, strict=True):
            if not (copy := await self._copies.get_object(path)):
                raise RegistryError(f"this router's mirror has lost {path}")
            if not stored and await self._objects.create_object(path, copy.data):
                count += 1
            elif not stored or stored.data != copy.data:
                raise RegistryError(f"the object {path} has changed; delete it, and repeat this")
        return start_number, count

    async def _copy_entry(self, number: int, data: bytes | None) -> bytes:
        if copy := await self._copies.get_object(path := get_entry_path(number)):
            return copy.data
        if data is None:
            if not (stored := await self._objects.get_object(path)):
                raise ObjectStoreUnavailableError(f"{path} was lost before this router copied it")
            data = stored.data
        await self._copies.create_object(path, data)
        return data
