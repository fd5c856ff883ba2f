"""Finds the entries that the store's log has lost, and brings a router back from a fork."""

import asyncio
import contextlib

from hearthline.jobs import JobRunner
from hearthline.objects.interface import MAX_LIST_COUNT, ObjectStore, ObjectStoreUnavailableError
from hearthline.registry.entries import (
    Change,
    Position,
    RelayRevocations,
    SigningKey,
    is_revocation,
    verify_entry,
)
from hearthline.registry.log import RegistryLog, describe_lost_entry
from hearthline.registry.mirror import LogMirror
from hearthline.registry.segments import ENTRY_DIRECTORY, get_entry_path
from hearthline.registry.state import RegistryError
from hearthline.router.registry.cache_reader import CacheReader
from hearthline.runtime import Runtime

_LISTING_INTERVAL_S = 10.0


class LogRepair:
    def __init__(
        self,
        log: RegistryLog,
        objects: ObjectStore,
        reader: CacheReader,
        key: SigningKey,
        runtime: Runtime,
    ) -> None:
        self.problem = ""
        """Set while the store lacks an entry that this router has applied."""
        self._log = log
        self._objects = objects
        self._reader = reader
        self._key = key
        self._runtime = runtime
        self._unchecked_number = 0
        self._lock = asyncio.Lock()
        self._lost_changes: list[Change] = []
        """What `leave_fork` has undone, and has not yet reported."""

    async def check_entries(self, jobs: JobRunner) -> None:
        await jobs.run_job("registry_listing", self._check_page, _LISTING_INTERVAL_S)

    async def leave_fork(self, expected: Position, mirror: LogMirror) -> list[Change]:
        """Follow the store's log, which has `expected`, and return the changes that this undoes.

        Revocations are kept. The work outlasts a cancelled call, whose repeat gets its result.
        """
        await asyncio.shield(self._rebuild_copy(expected, mirror))
        changes, self._lost_changes = self._lost_changes, []
        return changes

    async def _check_page(self) -> None:
        numbers = range(self._unchecked_number, self._log.position.number)[:MAX_LIST_COUNT]
        self.problem = await self._describe_lost_entry(numbers)
        if not self.problem:
            self._unchecked_number = numbers.stop if len(numbers) == MAX_LIST_COUNT else 0

    async def _describe_lost_entry(self, numbers: range) -> str:
        after = get_entry_path(numbers.start - 1) if numbers.start else ""
        paths = {each.path for each in await self._objects.list_objects(ENTRY_DIRECTORY, after)}
        for number in numbers:
            path = get_entry_path(number)
            if path not in paths and not await self._objects.get_object(path):
                return describe_lost_entry(number)
        return ""

    async def _rebuild_copy(self, expected: Position, mirror: LogMirror) -> None:
        async with self._lock:
            with contextlib.suppress(ObjectStoreUnavailableError):
                await self._log.refresh()
            self.problem, has_problem = "", self._log.failure or mirror.problem
            if self._log.find_position(expected.number) == expected and not has_problem:
                return
            await (rebuilt := RegistryLog(self._objects, self._runtime)).refresh()
            if rebuilt.position.number < expected.number:
                raise RegistryError(describe_lost_entry(rebuilt.position.number))
            fork_entries = await mirror.find_other_entries()
            for data in fork_entries.values():
                with contextlib.suppress(RegistryError):
                    await self._keep_revocations(rebuilt, data)
            await self._reader.replace_copy(rebuilt)
            await mirror.delete_copies(fork_entries)
            await self._log.refresh()

    async def _keep_revocations(self, rebuilt: RegistryLog, data: bytes) -> None:
        changes = verify_entry(data, rebuilt.current)[0].decode_changes()
        if is_revocation(changes):
            await rebuilt.append_changes(self._key, lambda _: [RelayRevocations(data)])
        else:
            self._lost_changes += (each for each in changes if each.required_scope != "router")
