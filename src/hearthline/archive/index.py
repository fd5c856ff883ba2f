"""The index from request IDs to their records, by the minute in which each ID was created.

A minute has a small manifest, which names a few immutable runs. A run is sorted by ID, and is read
one block at a time. So a lookup takes two round trips, or none if its parts are in a small cache.

Without an intact manifest, a reader uses the runs themselves. It reports any damage in an object,
and a background job then rebuilds the minute from the log.
"""

import asyncio
import bisect
import collections
import contextlib
import functools
import hashlib
import itertools
import re
from collections.abc import Iterable, Mapping, Sequence
from typing import TypeAlias

import msgspec

from hearthline.archive.concurrency import map_concurrently
from hearthline.archive.encoding import (
    DamagedObjectError,
    decode_object,
    encode_object,
    split_frames,
)
from hearthline.archive.segments import Location
from hearthline.jobs import process_items
from hearthline.objects.interface import ObjectStore, ObjectStoreUnavailableError
from hearthline.protocol.request_ids import truncate_id

MAX_RUN_COUNT = 8
BLOCK_ROW_COUNT = 256
MINUTE_MS = 60_000
MAX_CACHED_BYTES = 8 << 20
"""About the last 12 minutes at 300 requests/s, in which most conversations continue."""

_CACHE_ENTRY_BYTES = 400
_MANIFEST_NAME = "manifest"
_REPAIRS_NAME = "damaged"
_RUN_NAME = re.compile(r"[0-9a-f]{24}")
_REBUILT_RETENTION_S = 32 * 86_400.0
"""How long a rebuilt manifest outlasts its rows. Its own expiry was lost with it."""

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
        start = f"{self._directory}/req_"
        paths = [each.path for each in await self._objects.list_objects(self._directory, start)]
        for minute, group in itertools.groupby(paths, lambda path: path.rpartition("/")[0]):
            if not minute.startswith(start):
                continue
            expires_s = 0.0
            with contextlib.suppress(DamagedObjectError):
                expires_s = (await self._read_manifest(minute))[0].expires_s
            if expires_s > time_s:
                return
            if not expires_s:
                await self._request_repair(minute)
                continue
            # The manifest sorts last, so it is listed only with the last of the runs.
            *run_paths, last_path = group
            if not await process_items(run_paths, self._objects.delete_object):
                await self._objects.delete_object(last_path)

    async def list_damaged_minutes(self) -> list[str]:
        infos = await self._objects.list_objects(f"{self._directory}/{_REPAIRS_NAME}")
        return [name for each in infos if (name := each.path.rpartition("/")[2]).startswith("req_")]

    async def repair_minute(self, name: str, rows: _Rows) -> None:
        """Replace the damaged runs of a minute of `list_damaged_minutes` with `rows`."""
        minute = f"{self._directory}/{name}"
        stored = await self._objects.get_object(path := f"{minute}/{_MANIFEST_NAME}")
        expires_s = 0.0
        with contextlib.suppress(DamagedObjectError):
            expires_s = decode_object(path, stored and stored.data, _Manifest).expires_s
        intact_runs, damaged_paths = await self._inspect_runs(minute)
        for each in intact_runs:
            rows = await self._read_run(minute, each) | rows
        if rows:
            run = await self._write_run(minute, rows)
            manifest = _Manifest([run], expires_s or _estimate_expiry_s(rows))
            await self._write_manifest(minute, manifest, stored.version if stored else None)
            damaged_paths = [each for each in damaged_paths if each != f"{minute}/{run.name}"]
        elif stored:
            damaged_paths.append(path)
        await map_concurrently(self._objects.delete_object, damaged_paths)
        await self._objects.delete_object(f"{self._directory}/{_REPAIRS_NAME}/{name}")

    def _group_by_minute(self, request_ids: Iterable[str]) -> dict[str, list[str]]:
        return {f"{self._directory}/{k}": ids for k, ids in group_by_time(request_ids).items()}

    async def _request_repair(self, minute: str) -> None:
        path = f"{self._directory}/{_REPAIRS_NAME}/{minute.rpartition('/')[2]}"
        await self._objects.create_object(path, b"damaged\n")

    async def _read_manifest(self, minute: str) -> tuple[_Manifest, str | None]:
        """Return the manifest and its version, or else one for the runs, without an expiry."""
        path = f"{minute}/{_MANIFEST_NAME}"
        if stored := await self._objects.get_object(path):
            with contextlib.suppress(DamagedObjectError):
                return decode_object(path, stored.data, _Manifest), stored.version
        runs, damaged_paths = await self._inspect_runs(minute)
        if stored or damaged_paths:
            await self._request_repair(minute)
        if damaged_paths or (stored and not runs):
            raise DamagedObjectError(f"the object {path} is damaged, and so is one of its runs")
        return _Manifest(runs), stored.version if stored else None

    async def _write_manifest(self, minute: str, manifest: _Manifest, version: str | None) -> None:
        path, data = f"{minute}/{_MANIFEST_NAME}", encode_object(manifest)
        if not await (
            self._objects.create_object(path, data)
            if version is None
            else self._objects.replace_object(path, data, version)
        ):
            raise ObjectStoreUnavailableError(f"another writer has changed {path}")

    async def _inspect_runs(self, minute: str) -> tuple[list[_Run], list[str]]:
        """Return the minute's intact runs, and the paths of its damaged ones."""
        runs, damaged_paths = list[_Run](), list[str]()
        for info in await self._objects.list_objects(minute):
            name = info.path.removeprefix(f"{minute}/")
            if not (
                _RUN_NAME.fullmatch(name) and (stored := await self._objects.get_object(info.path))
            ):
                continue
            if name != _name_run(stored.data):
                damaged_paths.append(info.path)
                continue
            runs.append(run := _Run(name, [], [0]))
            for block in split_frames(stored.data):
                run.first_ids.append(min(decode_object(info.path, block, _Rows)))
                run.offsets.append(run.offsets[-1] + len(block))
                await asyncio.sleep(0)  # Lets streams proceed.
        return runs, damaged_paths

    async def _search_minute(
        self, minute: str, request_ids: list[str], cache: IndexCache | None = None
    ) -> _Rows:
        manifest, _ = await self._read_manifest(minute)
        causes: list[str] = []

        async def search_block(block: _Range) -> _Rows:
            try:
                rows = decode_object(block[0], data := await self._objects.get_range(*block), _Rows)
            except DamagedObjectError as error:
                causes.append(str(error))
                return {}
            if cache and data:
                cache.add_part(block, data)
            return {each: rows[each] for each in request_ids if each in rows}

        found = await map_concurrently(search_block, manifest.list_blocks(minute, request_ids))
        if cache and found:
            cache.add_part(minute, encode_object(manifest))
        locations = {key: location for rows in found for key, location in rows.items()}
        if causes:
            await self._request_repair(minute)
            if len(locations) < len(request_ids):
                raise DamagedObjectError(causes[0])
        return locations

    async def _add_run(self, minute: str, rows: _Rows, expires_s: float) -> None:
        """Add `rows` to the minute's manifest as a run, merging small runs if there are too many.

        A merged run stays until its minute expires, because a reader may have its manifest.
        """
        manifest, version = await self._read_manifest(minute)
        runs = sorted(manifest.runs, key=lambda run: run.offsets[-1])
        if len(runs) >= MAX_RUN_COUNT:
            read_run, merged = functools.partial(self._read_run, minute), runs[: MAX_RUN_COUNT // 2]
            try:
                for each in await map_concurrently(read_run, merged):
                    rows |= each
                runs = runs[len(merged) :]
            except DamagedObjectError:
                await self._request_repair(minute)
        run = await self._write_run(minute, rows)
        runs = [*(each for each in runs if each != run), run]
        manifest = _Manifest(runs, max(manifest.expires_s, expires_s))
        await self._write_manifest(minute, manifest, version)

    async def _write_run(self, minute: str, rows: _Rows) -> _Run:
        """Write `rows` as a run. Other data under its name is a damaged copy of it."""
        run, data = await _encode_run(rows)
        if not await self._objects.create_object(path := f"{minute}/{run.name}", data):
            stored = await self._objects.get_object(path)
            if not (stored and await self._objects.replace_object(path, data, stored.version)):
                raise ObjectStoreUnavailableError(f"another writer has changed {path}")
        return run

    async def _read_run(self, minute: str, run: _Run) -> _Rows:
        path, rows = f"{minute}/{run.name}", _Rows()
        stored = await self._objects.get_object(path)
        for start, end in itertools.pairwise(run.offsets):
            rows |= decode_object(path, stored.data[start:end] if stored else None, _Rows)
        return rows


def group_by_time(request_ids: Iterable[str], interval_ms: int = MINUTE_MS) -> dict[str, list[str]]:
    groups: dict[str, list[str]] = {}
    for request_id in request_ids:
        groups.setdefault(truncate_id(request_id, interval_ms), []).append(request_id)
    return groups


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
    return _Run(_name_run(data), request_ids[::BLOCK_ROW_COUNT], offsets), data


def _name_run(data: bytes) -> str:
    return hashlib.blake2s(data, digest_size=12).hexdigest()


def _estimate_expiry_s(rows: _Rows) -> float:
    return max(each.expires_s for each in rows.values()) + _REBUILT_RETENTION_S
