"""A router's own copy of the log's entries, from which lost ones return to the object store."""

import asyncio
import contextlib
import logging
from collections.abc import Iterable, Sequence

from hearthline.archive.concurrency import map_concurrently
from hearthline.objects.interface import ObjectStore, ObjectStoreUnavailableError
from hearthline.registry.entries import Position
from hearthline.registry.log import RegistryLog, describe_lost_entry
from hearthline.registry.segments import ENTRY_DIRECTORY, get_entry_path
from hearthline.registry.state import RegistryError

_COPY_INTERVAL_S = 0.5
_RESTORE_BATCH_COUNT = 256

_logger = logging.getLogger(__name__)


class LogMirror:
    """Keeps the signed bytes in `copies`, so that a restore needs no trust in this router."""

    def __init__(self, log: RegistryLog, objects: ObjectStore, copies: ObjectStore) -> None:
        self._log = log
        self._objects = objects
        self.copies = copies
        self._position = Position()
        """The position after the entries of `copies` that this process has read or written."""
        self._lock = asyncio.Lock()
        self.problem = ""
        """Set while the copies are of another log than the router's registry."""

    async def run(self) -> None:
        while True:
            await asyncio.sleep(_COPY_INTERVAL_S)
            try:
                with contextlib.suppress(ObjectStoreUnavailableError):
                    await self.copy_entries()
            except RegistryError as error:
                if not self.problem:
                    _logger.error("registry log is not mirrored", extra={"error": str(error)})
                self.problem = str(error)

    async def restore_last_entries(self) -> None:
        """Return to the store the entries that it has lost from its end, as after its restore.

        Call it before the log is first read, which would take the shorter log for the whole.
        """
        lost: list[tuple[str, bytes]] = []
        for path in map(get_entry_path, reversed(range(await self._count_copies()))):
            if not (copy := await self.copies.get_object(path)):
                return
            if stored := await self._objects.get_object(path):
                if lost and stored.data == copy.data:
                    await self._create_entries(lost)
                    _logger.warning("registry entries restored", extra={"count": len(lost)})
                return
            lost.append((path, copy.data))

    async def find_other_entries(self) -> dict[str, bytes]:
        """Return the copies that differ from the store's entries, by path."""
        paths, entries = [*map(get_entry_path, range(await self._count_copies()))], {}
        for start in range(0, len(paths), _RESTORE_BATCH_COUNT):
            page = paths[start : start + _RESTORE_BATCH_COUNT]
            stored_objects = await map_concurrently(self._objects.get_object, page)
            for path, stored in zip(page, stored_objects, strict=True):
                copy = await self.copies.get_object(path)
                if copy and not (stored and stored.data == copy.data):
                    entries[path] = copy.data
        return entries

    async def delete_copies(self, paths: Iterable[str]) -> None:
        async with self._lock:
            for path in paths:
                await self.copies.delete_object(path)
            self._position, self.problem = Position(), ""

    async def _count_copies(self) -> int:
        last_path = ""
        while infos := await self.copies.list_objects(ENTRY_DIRECTORY, last_path):
            last_path = infos[-1].path
        return int(last_path.rpartition("/")[2]) + 1 if last_path else 0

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
                raise RegistryError("a router's mirror differs; run `hearthline registry restore`")
            return self._position.number

    async def restore_entries(self, end_number: int) -> tuple[int, int]:
        """Create the absent ones of the last entries below `end_number`.

        Return the first number that was checked, and the count of created entries.
        """
        end_number = min(end_number, await self.copy_entries())
        start_number = max(0, end_number - _RESTORE_BATCH_COUNT)
        paths = [get_entry_path(number) for number in reversed(range(start_number, end_number))]
        stored_objects, lost = await map_concurrently(self._objects.get_object, paths), []
        for path, stored in zip(paths, stored_objects, strict=True):
            if not (copy := await self.copies.get_object(path)):
                raise RegistryError(f"this router's mirror has lost {path}")
            if not stored:
                lost.append((path, copy.data))
            elif stored.data != copy.data:
                raise RegistryError(f"the object {path} has changed; delete it, and repeat this")
        await self._create_entries(lost)
        return start_number, len(lost)

    async def _create_entries(self, entries: Sequence[tuple[str, bytes]]) -> None:
        """Create the paths of `entries`, which are in descending order.

        The lowest comes last, so that no router with fewer entries takes a gap for the log's end.
        """

        async def create_entry(entry: tuple[str, bytes]) -> None:
            if not await self._objects.create_object(*entry):
                stored = await self._objects.get_object(entry[0])
                if not stored or stored.data != entry[1]:
                    raise RegistryError(describe_lost_entry(int(entry[0].rpartition("/")[2])))

        for group in (entries[:-1], entries[-1:]):
            await map_concurrently(create_entry, group)

    async def _copy_entry(self, number: int, data: bytes | None) -> bytes:
        if copy := await self.copies.get_object(path := get_entry_path(number)):
            return copy.data
        if data is None:
            if not (stored := await self._objects.get_object(path)):
                raise ObjectStoreUnavailableError(f"{path} was lost before this router copied it")
            data = stored.data
        await self.copies.create_object(path, data)
        return data
