"""Remembers which other metros have had usage, so that no sum silently lacks a removed one."""

import asyncio
import contextlib
from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from hearthline.archive.encoding import decode_object, encode_object
from hearthline.jobs import JobRunner
from hearthline.journal.archive_position import open_archive
from hearthline.objects.interface import ObjectStore
from hearthline.protocol.errors import RequestError
from hearthline.registry.routing import Routing
from hearthline.router.metros.first_routers import FirstRouterMethod, FirstRouters
from hearthline.router.rpc.methods import PeerUnavailableError
from hearthline.runtime import Runtime
from hearthline.storage_errors import StorageError
from hearthline.store.interface import Store

_INTERVAL_S = 10.0
_CALL_TIMEOUT_S = 2.0
_GET_USED_ARCHIVE = FirstRouterMethod[None, str]("get_used_archive", None, str, is_stateless=True)
"""Returns the name of the metro's archive, or "" if that has no outcome yet."""


class _KnownMetro(msgspec.Struct, frozen=True):
    archive_name: str
    """A renamed metro keeps it."""
    removed_at: float | None = None
    """The wall time at which this metro's configuration first lacked it."""


class RemovedMetros:
    def __init__(
        self,
        runtime: Runtime,
        store: Store,
        objects: ObjectStore,
        first_routers: FirstRouters,
        get_routing: Callable[[], Routing | None],
    ) -> None:
        self._runtime = runtime
        self._store = store
        self._objects = objects
        self._first_routers = first_routers
        self._get_routing = get_routing
        self._unused_metros: dict[str, None] = {}
        """Those that have answered without an outcome. An entry is not asked again."""
        first_routers.register_handler(_GET_USED_ARCHIVE, self._answer_call)

    async def run(self, jobs: JobRunner) -> None:
        await jobs.run_job("known_metros", self._update_metros, _INTERVAL_S)

    async def read_start_time(self) -> float:
        """Return the wall time before which a removed metro may have had usage, or 0."""
        _, _, known = await self._read_metros()
        names, now = self._first_routers.list_all_metros(), self._runtime.get_wall_time()
        archive_names = [each.archive_name for name, each in known.items() if name in names]
        archive_names.append((await open_archive(self._store, self._objects))[0].name)
        removed = (each for each in known.values() if each.archive_name not in archive_names)
        return max((each.removed_at or now for each in removed), default=0.0)

    async def _update_metros(self) -> None:
        path, version, known = await self._read_metros()
        names, now = self._first_routers.list_all_metros()[1:], self._runtime.get_wall_time()
        updated = {
            name: replace(each, removed_at=None if name in names else each.removed_at or now)
            for name, each in known.items()
        }
        routing = self._get_routing()
        unknown_names = [
            name
            for name in names
            if name not in known
            and (name not in self._unused_metros or not routing or routing.is_serving(name))
        ]
        archive_names = await asyncio.gather(*map(self._fetch_archive_name, unknown_names))
        for name, archive_name in zip(unknown_names, archive_names, strict=True):
            if archive_name:
                updated[name] = _KnownMetro(archive_name)
            elif archive_name is not None:
                self._unused_metros[name] = None
        if updated != known:  # After a conflict, the next pass finds the same difference.
            await self._objects.write_object(path, encode_object(updated), version)

    async def _read_metros(self) -> tuple[str, str | None, dict[str, _KnownMetro]]:
        """Return the object's path, its version and its content."""
        archive, _ = await open_archive(self._store, self._objects)
        if not (stored := await self._objects.get_object(path := f"ranges/{archive.name}/metros")):
            return path, None, {}
        return path, stored.version, decode_object(path, stored.data, dict[str, _KnownMetro])

    async def _fetch_archive_name(self, metro: str) -> str | None:
        with contextlib.suppress(PeerUnavailableError, RequestError, TimeoutError):
            async with asyncio.timeout(_CALL_TIMEOUT_S):
                return await self._first_routers.call(metro, _GET_USED_ARCHIVE, None)
        return None

    async def _answer_call(self, _: None, caller_metro: str) -> str:
        try:
            archive, view = await open_archive(self._store, self._objects)
        except StorageError:
            raise PeerUnavailableError from None
        return archive.name if view.require_position().next_number > 1 else ""
