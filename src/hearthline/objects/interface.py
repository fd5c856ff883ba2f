"""The object store's interface: named byte strings with atomic conditional writes.

Every call is linearizable, and no write is unconditional. A path is a series of segments of
letters, digits and `._=-`, joined by slashes, and no path may be the directory of another.
"""

import abc
import re
from collections.abc import AsyncIterator
from typing import NamedTuple

from hearthline.storage_errors import OutageError

MAX_OBJECT_BYTES = 64 << 20
MAX_LIST_COUNT = 1000

_MAX_WRITE_COUNT = 3
_PATH = re.compile(r"(?!(.*/)?\.\.?(/|$))[\w.=-]{1,200}(/[\w.=-]{1,200}){0,8}", re.ASCII)


class ObjectStoreUnavailableError(OutageError):
    """The call has no result. A write may have been applied, and may still be applied later."""


class StoredObject(NamedTuple):
    data: bytes
    version: str
    """The version to pass to `replace_object`. Two objects with equal data may have one version."""


class ObjectInfo(NamedTuple):
    path: str
    size_bytes: int
    modified_at: float
    """The time by the store's wall clock, which may round it down to a second."""


class ObjectStore(abc.ABC):
    """A store of named byte strings, with conditional writes.

    Each method but `close` may raise `ObjectStoreUnavailableError`.
    """

    has_serial_writes = False
    """Whether writes run one at a time, so that each of a job's open writes delays every other."""

    async def create_object(self, path: str, data: bytes) -> bool:
        """Write `path` unless it exists. Return whether it holds `data` afterwards.

        So a repeat succeeds if its first try did, and so does another writer of equal data.
        """
        return await self._write_and_compare(path, data, None)

    async def replace_object(self, path: str, data: bytes, version: str) -> bool:
        """Write `path` if it still has `version`. Return whether it holds `data` afterwards."""
        return await self._write_and_compare(path, data, version)

    @abc.abstractmethod
    async def write_object(self, path: str, data: bytes, version: str | None) -> bool:
        """Write `path` if it has `version`, or is absent for None. Return whether that held.

        False is also the result of an internal retry that meets its own first try, so callers use
        `create_object` and `replace_object`.
        """

    @abc.abstractmethod
    async def get_object(self, path: str) -> StoredObject | None:
        """Return None only if the store has answered that `path` is absent."""

    @abc.abstractmethod
    async def get_range(self, path: str, start: int, end: int) -> bytes | None:
        """Return `data[start:end]`, or None if `path` is absent. `start` must be below `end`."""

    @abc.abstractmethod
    async def list_objects(
        self, directory: str, after: str = "", limit: int = MAX_LIST_COUNT
    ) -> list[ObjectInfo]:
        """Return the first `limit` objects below `directory` whose paths sort after `after`.

        `directory` is a path, without a final slash. A shorter result is the last.
        """

    async def iterate_pages(
        self, directory: str, after: str = "", limit: int = MAX_LIST_COUNT
    ) -> AsyncIterator[list[ObjectInfo]]:
        """Yield all that `list_objects` finds after `after`, `limit` at a time."""
        while page := await self.list_objects(directory, after, limit):
            yield page
            if len(page) < limit:
                return
            after = page[-1].path

    @abc.abstractmethod
    async def delete_object(self, path: str) -> None:
        """Delete `path`, if it exists."""

    async def close(self) -> None:  # noqa: B027
        """Release the store's files and threads, if it has any."""

    async def _write_and_compare(self, path: str, data: bytes, version: str | None) -> bool:
        if not _PATH.fullmatch(path):
            raise ValueError(f"{path!r} is not a valid object path")
        if len(data) > MAX_OBJECT_BYTES:
            raise ValueError(f"{path} has {len(data)} bytes, limit {MAX_OBJECT_BYTES}")
        for _ in range(_MAX_WRITE_COUNT):
            if await self.write_object(path, data, version):
                return True
            stored = await self.get_object(path)
            if stored and stored.data == data:
                return True
            # S3 also refuses a write beside a concurrent one, which may then fail itself.
            if (stored.version if stored else None) != version:
                return False
        raise ObjectStoreUnavailableError(f"another write of {path} was in progress")
