"""The index from request IDs to their records, by the minute in which each ID was created.

A minute has a small manifest, which names a few immutable runs. A run is sorted by ID, and is read
one block at a time. So a lookup takes two round trips, or none if its parts are in a small cache.
"""

import asyncio
import bisect
import collections
import functools
import hashlib
import itertools
from collections.abc import Iterable, Mapping, Sequence
from typing import TypeAlias

import msgspec

from hearthline.archive.concurrency import map_concurrently
from hearthline.archive.encoding import decode_object, encode_object
from hearthline.archive.segments import Location
from hearthline.objects.interface import ObjectStore, ObjectStoreUnavailableError
from hearthline.protocol.request_ids import truncate_id

MAX_RUN_COUNT = 8
BLOCK_ROW_COUNT = 256
MAX_CACHED_BYTES = 8 << 20
"""About the last 12 minutes at 300 requests/s, in which most conversations continue."""

_CACHE_ENTRY_BYTES = 400
_MINUTE_MS = 60_000
_MANIFEST_NAME = "manifest"

_Rows: TypeAlias = dict[str, Location]
_Range: TypeAlias = tuple[str, int, int]
"""A path, and the offsets of a start and an end."""


class _Run(msgspec.Struct, frozen=True):
    name: str
    first_ids: list[str]
    """The first request ID of each block."""
    offsets: list[int]
    """The offset of each block, and of the run's end."""


class _Manifest(msgspec.Struct, frozen=True):
    runs: list[_Run] = []
    expires_s: float = 0.0

    def list_blocks(self, minute: str, request_ids: Sequence[str]) -> list["_Range"]:
        """Return the blocks that may have any of `request_ids`."""
        blocks = (
            (f"{minute}/{run.name}", run.offsets[index - 1], run.offsets[index])
            for run in self.runs
            for request_id in request_ids
            if (index := bisect.bisect(run.first_ids, request_id))
        )
        return list(dict.fromkeys(blocks))


class IndexCache:
    """The latest manifests and blocks that lookups have read, up to `MAX_CACHED_BYTES`.

    A row never changes, so an outdated manifest causes only a miss.
    """

    def __init__(self) -> None:
        self._parts = collections.OrderedDict[str | _Range, bytes]()
        self._size_bytes = 0

    def get_part(self, key: str | _Range) -> bytes | None:
        return self._parts.get(key)

    def add_part(self, key: str | _Range, data: bytes) -> None:
        if (previous := self._parts.pop(key, None)) is not None:
            self._size_bytes -= len(previous) + _CACHE_ENTRY_BYTES
        self._parts[key] = data
        self._size_bytes += len(data) + _CACHE_ENTRY_BYTES
        while self._size_bytes > MAX_CACHED_BYTES:
            self._size_bytes -= len(self._parts.popitem(last=False)[1]) + _CACHE_ENTRY_BYTES


class Index:
    """Maps one metro's request IDs to their locations.

    Several writers may add the same rows at once.
    """

    def __init__(self, objects: ObjectStore, archive_name: str) -> None:
        self._objects = objects
        self._directory = f"index/{archive_name}"

    async def find_location(self, request_id: str, cache: IndexCache) -> Location | None:
        (minute,) = self._group_by_minute([request_id])
        if data := cache.get_part(minute):
            for block in decode_object(minute, data, _Manifest).list_blocks(minute, [request_id]):
                rows = (
                    decode_object(block[0], data, _Rows) if (data := cache.get_part(block)) else {}
                )
                if request_id in rows:
                    return rows[request_id]
        return (await self._search_minute(minute, [request_id], cache)).get(request_id)

    async def find_locations(self, request_ids: Iterable[str]) -> _Rows:
        """Return the locations of the requests in `request_ids` that the index has."""
        groups = self._group_by_minute(request_ids).items()
        found = await map_concurrently(lambda each: self._search_minute(*each), groups)
        return {key: location for rows in found for key, location in rows.items()}

    async def add_locations(self, rows: Mapping[str, Location], expires_s: float) -> None:
        """Add `rows`, and keep their minutes at least until the archive time `expires_s`."""

        async def add_minute(group: tuple[str, list[str]]) -> None:
            await self._add_run(group[0], {each: rows[each] for each in group[1]}, expires_s)

        await map_concurrently(add_minute, self._group_by_minute(rows).items())

    async def delete_expired_minutes(self, time_s: float) -> None:
        """Delete the oldest minutes, up to the first that has not expired at `time_s`."""
        paths = [each.path for each in await self._objects.list_objects(self._directory)]
        for minute, run_paths in itertools.groupby(paths, lambda path: path.rpartition("/")[0]):
            manifest, version = await self._read_manifest(minute)
            if version is None:  # Its writer has not finished.
                continue
            if manifest.expires_s > time_s:
                return
            # The manifest sorts last, so it is listed only with the last of the runs.
            for path in run_paths:
                await self._objects.delete_object(path)

    def _group_by_minute(self, request_ids: Iterable[str]) -> dict[str, list[str]]:
        groups: dict[str, list[str]] = {}
        for request_id in request_ids:
            minute = truncate_id(request_id, _MINUTE_MS)
            groups.setdefault(f"{self._directory}/{minute}", []).append(request_id)
        return groups

    async def _read_manifest(self, minute: str) -> tuple[_Manifest, str | None]:
        path = f"{minute}/{_MANIFEST_NAME}"
        if not (stored := await self._objects.get_object(path)):
            return _Manifest(), None
        return decode_object(path, stored.data, _Manifest), stored.version

    async def _search_minute(
        self, minute: str, request_ids: list[str], cache: IndexCache | None = None
    ) -> _Rows:
        manifest, _ = await self._read_manifest(minute)

        async def search_block(block: _Range) -> _Rows:
            rows = decode_object(block[0], data := await self._objects.get_range(*block), _Rows)
            if cache and data:
                cache.add_part(block, data)
            return {each: rows[each] for each in request_ids if each in rows}

        found = await map_concurrently(search_block, manifest.list_blocks(minute, request_ids))
        if cache and found:
            cache.add_part(minute, encode_object(manifest))
        return {key: location for rows in found for key, location in rows.items()}

    async def _add_run(self, minute: str, rows: _Rows, expires_s: float) -> None:
        """Add `rows` to the minute's manifest as a run, merging small runs if there are too many.

        A merged run stays until its minute expires, because a reader may have its manifest.
        """
        manifest, version = await self._read_manifest(minute)
        runs = sorted(manifest.runs, key=lambda run: run.offsets[-1])
        if len(runs) >= MAX_RUN_COUNT:
            merged, runs = runs[: MAX_RUN_COUNT // 2], runs[MAX_RUN_COUNT // 2 :]
            for each in await map_concurrently(functools.partial(self._read_run, minute), merged):
                rows |= each
        run, data = await _encode_run(rows)
        await self._objects.create_object(f"{minute}/{run.name}", data)
        runs = [*(each for each in runs if each != run), run]
        path = f"{minute}/{_MANIFEST_NAME}"
        data = encode_object(_Manifest(runs, max(manifest.expires_s, expires_s)))
        if not await (
            self._objects.create_object(path, data)
            if version is None
            else self._objects.replace_object(path, data, version)
        ):
            raise ObjectStoreUnavailableError(f"another writer has changed {path}")

    async def _read_run(self, minute: str, run: _Run) -> _Rows:
        path, rows = f"{minute}/{run.name}", _Rows()
        stored = await self._objects.get_object(path)
        for start, end in itertools.pairwise(run.offsets):
            rows |= decode_object(path, stored.data[start:end] if stored else None, _Rows)
        return rows


async def _encode_run(rows: _Rows) -> tuple[_Run, bytes]:
    """Encode `rows` as a run.

    Its name is a hash of the content, so a repeated write creates no second object.
    """
    request_ids, blocks = sorted(rows), []
    for index in range(0, len(request_ids), BLOCK_ROW_COUNT):
        block_ids = request_ids[index : index + BLOCK_ROW_COUNT]
        blocks.append(encode_object({each: rows[each] for each in block_ids}))
        await asyncio.sleep(0)  # Lets streams proceed.
    data, offsets = b"".join(blocks), list(itertools.accumulate(map(len, blocks), initial=0))
    name = hashlib.blake2s(data, digest_size=12).hexdigest()
    return _Run(name, request_ids[::BLOCK_ROW_COUNT], offsets), data
