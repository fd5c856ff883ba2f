"""One metro's ledger in the object store. Any number of routers may write and merge at once.

| Object below `ledger/METRO` | Content                                                        |
|-----------------------------|----------------------------------------------------------------|
| `deltas/HOUR-ID`            | A `Delta` that may not be merged yet. It never changes         |
| `outbox/METRO/HOUR-ID`      | A `Delta` for a neighbour's ledger, until that has it          |
| `hours/HOUR/COUNT-ID`       | A version of an `Hour` that has COUNT deltas. It never changes |
| `months/YYYY-MM`            | A `Month`. Its conditional write commits a merge               |
| `bills/`                    | See `ClosedBills`                                              |
| `names`                     | See `journal/metro_names.py`                                   |
| `stop-count`                | See `objects/stop_count.py`                                    |
| `rates`                     | The `Schedule`                                                 |
"""

import asyncio
import contextlib
import itertools
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import TypeVar

import msgspec

from hearthline.archive.concurrency import MAX_CONCURRENT_CALLS, map_concurrently
from hearthline.archive.encoding import DamagedObjectError, decode_object, encode_object
from hearthline.billing.totals import HOUR_S
from hearthline.ledger.pay import Schedule, TermsChange
from hearthline.ledger.records import (
    Counts,
    Delta,
    GpuHour,
    GpuKey,
    Hour,
    Month,
    MonthIndex,
    add_counts,
    format_month,
)
from hearthline.objects.interface import MAX_LIST_COUNT, ObjectStore

DELTA_NAME_PATTERN = r"^[0-9]{8}-[0-9a-f]{32}\Z"

_ROWS_PER_STEP = 20
"""A merge yields to the event loop after this many rows."""
_T = TypeVar("_T")
_decode_row = msgspec.msgpack.Decoder(GpuHour).decode


def format_delta_name(hour: int, secret: bytes) -> str:
    return f"{hour:08d}-{secret.hex()}"


class LedgerStore:
    """Reads, writes and merges the ledger's objects.

    Each method may raise `ObjectStoreUnavailableError`, and can then be repeated.
    """

    def __init__(
        self,
        objects: ObjectStore,
        name: str,
        generate_secret: Callable[[int], bytes],
    ) -> None:
        self._objects = objects
        self._directory = f"ledger/{name}"
        self._generate_secret = generate_secret

    async def write_delta(self, name: str, data: bytes, other_metro: str = "") -> None:
        """Store `data`, an encoded `Delta`. However often it is written, it counts once.

        A router's credential covers only its own metro, so that of `other_metro` is forwarded.
        """
        directory = f"outbox/{other_metro}" if other_metro else "deltas"
        await self._objects.create_object(f"{self._directory}/{directory}/{name}", data)

    async def list_outbox_metros(self) -> list[str]:
        """Return the metros for which a delta waits."""
        directory, metros, after = f"{self._directory}/outbox", [], ""
        while infos := await self._objects.list_objects(directory, after, limit=1):
            metro_directory = infos[0].path.rpartition("/")[0]
            metros.append(_get_name(metro_directory))
            after = f"{metro_directory}/z"  # Each name starts with a digit.
        return metros

    async def forward_deltas(
        self, metro: str, send_delta: Callable[[str, bytes], Awaitable[None]]
    ) -> None:
        """Call `send_delta` with the name and the data of each delta for `metro`, and delete it."""

        async def forward_delta(path: str) -> None:
            if stored := await self._objects.get_object(path):
                await send_delta(_get_name(path), stored.data)
            await self._objects.delete_object(path)

        infos = None
        while infos is None or len(infos) == MAX_LIST_COUNT:
            infos = await self._objects.list_objects(f"{self._directory}/outbox/{metro}")
            await map_concurrently(forward_delta, (each.path for each in infos))

    async def merge_deltas(self) -> list[str]:
        """Add every written delta to its hour and month. Return the paths that damage prevents."""
        after, unmerged_paths = "", []
        while True:
            infos = await self._objects.list_objects(f"{self._directory}/deltas", after)
            for hour, group in itertools.groupby((info.path for info in infos), parse_hour):
                paths = list(group)
                try:
                    unmerged_paths += await self._merge_hour(hour, paths)
                except DamagedObjectError:
                    unmerged_paths += paths
            if len(infos) < MAX_LIST_COUNT:
                return unmerged_paths
            after = infos[-1].path

    async def read_month(self, month: str) -> Month:
        return (await self._read_object(f"months/{month}", Month))[0]

    async def read_index(self, month: str) -> MonthIndex:
        return (await self._read_object(f"months/{month}", MonthIndex))[0]

    async def read_home_hours(self, node_id: str, hours: range) -> dict[tuple[int, int], Counts]:
        """Return the totals of one home, by hour and GPU index."""

        async def read_hour(item: tuple[int, str]) -> dict[tuple[int, int], Counts]:
            hour, path = item
            while not (stored := await self._objects.get_object(path)):
                index = await self.read_index(format_month(hour * HOUR_S))
                if index.hour_paths[hour] == path:
                    break
                path = index.hour_paths[hour]
            rows = decode_object(path, stored and stored.data, Hour).gpus
            return {
                (hour, key[1]): _decode_row(raw).compute_totals()
                for key, raw in rows.items()
                if key[0] == node_id
            }

        months = dict.fromkeys(format_month(hour * HOUR_S) for hour in hours)
        indexes = await map_concurrently(self.read_index, months)
        items = sorted(item for i in indexes for item in i.hour_paths.items() if item[0] in hours)
        results = await map_concurrently(read_hour, items)
        return {key: totals for result in results for key, totals in result.items()}

    async def read_schedule(self) -> Schedule:
        return (await self._read_object("rates", Schedule))[0]

    async def change_terms(self, change: TermsChange, month: str) -> Schedule:
        while True:
            schedule, version = await self._read_object("rates", Schedule)
            schedule.apply_change(change, month)
            if await self._write_object("rates", schedule, version):
                return schedule

    async def _merge_hour(self, hour: int, delta_paths: Sequence[str]) -> list[str]:
        """Return the paths of the damaged deltas, which stay."""
        month_name = f"months/{format_month(hour * HOUR_S)}"
        while True:
            month, version = await self._read_object(month_name, Month)
            content = Hour()
            if path := month.hour_paths.get(hour):
                stored = await self._objects.get_object(path)
                if not stored and (await self._read_object(month_name, MonthIndex))[1] != version:
                    continue  # Another merge has replaced it.
                content = decode_object(path, stored and stored.data, Hour)
            new_paths = [p for p in delta_paths if _get_name(p) not in content.delta_names]
            if not new_paths:
                break
            previous_count = len(content.delta_names)
            added = await self._sum_deltas(content, new_paths)
            if len(content.delta_names) == previous_count:
                break
            await _add_to_hour(month, content, added)
            name = f"{len(content.delta_names)}-{self._generate_secret(8).hex()}"
            month.hour_paths[hour] = path = f"{self._directory}/hours/{hour}/{name}"
            month.streams[hour] = content.streams
            await self._objects.create_object(path, encode_object(content))
            if await self._write_object(month_name, month, version):
                break
        await self._delete_old_versions(hour, path, len(content.delta_names))
        merged_paths = [each for each in delta_paths if _get_name(each) in content.delta_names]
        await map_concurrently(self._objects.delete_object, merged_paths)
        other_paths = sorted(set(delta_paths).difference(merged_paths))
        return [each for each in other_paths if await self._objects.get_object(each)]

    async def _sum_deltas(self, content: Hour, paths: Sequence[str]) -> Delta:
        """Return the sum of the deltas, and add their names to `content`.

        Skip a damaged delta, and an absent one, which another merge has committed.
        """
        total = Delta()
        for start in range(0, len(paths), MAX_CONCURRENT_CALLS):
            group = paths[start : start + MAX_CONCURRENT_CALLS]
            objects = await map_concurrently(self._objects.get_object, group)
            for path, stored in zip(group, objects, strict=True):
                if stored:
                    with contextlib.suppress(DamagedObjectError):
                        await _add_delta(total, decode_object(path, stored.data, Delta))
                        content.delta_names.add(_get_name(path))
        return total

    async def _delete_old_versions(self, hour: int, path: str | None, delta_count: int) -> None:
        """Delete the versions of `hour` that `path` has replaced.

        A later commit has more deltas than `path`, so it cannot refer to a deleted version.
        """
        infos = await self._objects.list_objects(f"{self._directory}/hours/{hour}")
        old_paths = (
            info.path
            for info in infos
            if info.path != path and int(_get_name(info.path).partition("-")[0]) <= delta_count
        )
        await map_concurrently(self._objects.delete_object, old_paths)

    async def _read_object(self, name: str, value_type: type[_T]) -> tuple[_T, str | None]:
        """Return the value and its version. An absent object is an empty value."""
        stored = await self._objects.get_object(path := f"{self._directory}/{name}")
        if not stored:
            return value_type(), None
        return decode_object(path, stored.data, value_type), stored.version

    async def _write_object(self, name: str, value: object, version: str | None) -> bool:
        path, data = f"{self._directory}/{name}", encode_object(value)
        if version is None:
            return await self._objects.create_object(path, data)
        return await self._objects.replace_object(path, data, version)


async def _add_delta(content: Delta, delta: Delta) -> None:
    def add_row(key: GpuKey, row: GpuHour) -> None:
        if (known_row := content.gpus.setdefault(key, row)) is not row:
            known_row.merge_row(row)

    add_counts(content.streams, delta.streams)
    await _visit_rows(delta.gpus.items(), add_row)


async def _add_to_hour(month: Month, content: Hour, delta: Delta) -> None:
    def add_row(key: GpuKey, added: GpuHour) -> None:
        row = _decode_row(content.gpus[key]) if key in content.gpus else GpuHour()
        add_counts(totals := month.gpus.setdefault(key, {}), row.compute_totals(), -1)
        row.merge_row(added)
        add_counts(totals, row.compute_totals())
        content.gpus[key] = msgspec.Raw(msgspec.msgpack.encode(row))

    add_counts(content.streams, delta.streams)
    await _visit_rows(delta.gpus.items(), add_row)


async def _visit_rows(
    items: Iterable[tuple[GpuKey, GpuHour]], visit_row: Callable[[GpuKey, GpuHour], None]
) -> None:
    for index, (key, row) in enumerate(items):
        if index % _ROWS_PER_STEP == 0:
            await asyncio.sleep(0)
        visit_row(key, row)


def _get_name(path: str) -> str:
    return path.rpartition("/")[2]


def parse_hour(delta_path: str) -> int:
    return int(_get_name(delta_path).partition("-")[0])
