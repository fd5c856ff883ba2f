"""One metro's files and batches in the object store, below `batches/METRO/`.

| Path                              | Content                                                |
|-----------------------------------|--------------------------------------------------------|
| `files/TENANT/KEY`                | A `FileRecord`                                         |
| `deleted/TENANT/KEY`              | Nothing. It hides a record that a late write restores  |
| `deleted/TENANT/DATA_KEY`         | The archive time of an erasure. It hides a late record |
| `reserved/TENANT/KEY`             | Nothing. It counts an upload against the tenant's limit |
| `keys/TENANT/DATA_KEY`            | The file's key, because no listing proves its absence  |
| `data/TENANT/DATA_KEY/EPOCH-N`    | A part of a file                                       |
| `states/TENANT/KEY`               | A `BatchState`                                         |
| `queue/TENANT/KEY-INPUT_FILE_KEY` | A `QueueEntry`                                         |
| `claims/TENANT/HASH`              | The `Batch` that an idempotency key has created        |
| `checks/TIME-KEY-TENANT`          | When `BatchCleaner` checks `KEY`. Any content deletes it |

A check is created before what it refers to, so no crash leaves an object that is never deleted.
"""

import asyncio
import contextlib
import functools
import itertools
import math
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Iterable
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from hearthline.archive.concurrency import map_concurrently
from hearthline.archive.encoding import report_damage
from hearthline.journal.archive_position import read_journal_view
from hearthline.journal.state import JournalState
from hearthline.objects.interface import MAX_LIST_COUNT, ObjectInfo, ObjectStore
from hearthline.router.batches import ids
from hearthline.router.batches.records import (
    INPUT_DELETED,
    MAX_RETENTION_S,
    PART_BYTES,
    Batch,
    BatchState,
    Ending,
    FileRecord,
    PartId,
    QueueEntry,
    Status,
)
from hearthline.storage_errors import DamagedDataError
from hearthline.store.interface import Store, StoreUnavailableError
from hearthline.store.values import decode_value, encode_value

_CONCURRENT_PART_COUNT = 4
_A = TypeVar("_A")
_T = TypeVar("_T")
_encode_object = functools.partial(encode_value, needs_checksum=True)


class MissingPartError(Exception):
    """The file has been erased."""


class QueuedBatch(NamedTuple):
    tenant: str
    key: str
    input_file_key: str

    @property
    def input_data_key(self) -> str:
        return ids.parse_data_key(self.input_file_key)

    def list_data_keys(self) -> list[str]:
        return [
            self.input_data_key,
            *(ids.format_result_data_key(self.key, k) for k in ids.FileKind),
        ]


class Check(NamedTuple):
    due_archive_s: int
    key: str
    """The key of a batch, of a deleted file or of data, or the hash of an idempotency key."""
    tenant: str
    is_deletion: bool = False
    """Whether the file with the data `key` is to be deleted, if its delete has not got that far."""


class Reservation(NamedTuple):
    key: str
    """A file's key, with the time at which the upload began and the size that it has reserved."""
    made_at: float


class BatchStore:
    """Reads and writes the objects of files and batches.

    Each method may raise a `StorageError`.
    """

    def __init__(self, objects: ObjectStore, journal: Store, state: JournalState) -> None:
        self._objects = objects
        self._journal = journal
        self._state = state
        self._archive_name = ""
        """The metro's first name."""
        self._cluster_id: int | None = None
        """The cluster ID of the journal from which `_time_offset_s` was read."""
        self._time_offset_s = 0.0

    async def read_time_s(self) -> float:
        """Return archive time. It is behind while the router has no session."""
        if self._cluster_id != self._state.cluster_id:
            view = await read_journal_view(self._journal)
            position = view.require_position()
            if view.cluster_id != self._state.cluster_id:
                raise StoreUnavailableError("the router has no session in the current journal")
            self._archive_name, self._time_offset_s = position.archive_name, position.time_offset_s
            self._cluster_id = view.cluster_id
        return self._state.time_s + self._time_offset_s

    async def write_part(self, tenant: str, data_key: str, part_id: PartId, data: bytes) -> None:
        await self._objects.create_object(await self._locate_part(tenant, data_key, part_id), data)

    async def read_part(self, tenant: str, data_key: str, part_id: PartId) -> bytes:
        stored = await self._objects.get_object(await self._locate_part(tenant, data_key, part_id))
        if not stored:
            raise MissingPartError
        return stored.data

    async def read_upload_range(self, tenant: str, data_key: str, start: int, end: int) -> bytes:
        async def read_range(number: int) -> bytes:
            path = await self._locate_part(tenant, data_key, PartId(0, number))
            offset = number * PART_BYTES
            bounds = max(0, start - offset), min(PART_BYTES, end - offset)
            if (data := await self._objects.get_range(path, *bounds)) is None:
                raise MissingPartError
            return data

        numbers = range(start // PART_BYTES, math.ceil(end / PART_BYTES))
        return b"".join(await map_concurrently(read_range, numbers))

    async def delete_data(self, tenant: str, data_key: str) -> None:
        directory = await self._locate("data", tenant, data_key)
        while parts := await self._objects.list_objects(directory):
            await map_concurrently(self._objects.delete_object, (part.path for part in parts))

    async def list_part_paths(self, tenant: str) -> dict[str, list[str]]:
        """Return the argument of `delete_part` for each of the tenant's parts, by data key."""
        directory, paths = await self._locate("data", tenant), dict[str, list[str]]()
        async for name in self._iterate_names("data", tenant):
            paths.setdefault(name.partition("/")[0], []).append(f"{directory}/{name}")
        return paths

    async def delete_part(self, path: str) -> None:
        await self._objects.delete_object(path)

    async def has_expired(self, tenant: str, key: str) -> bool:
        """Return whether the file's record says so. This takes one call, and `read_file` three."""
        file = await self._read_value(FileRecord, "files", tenant, key)
        return file is not None and file.expires_archive_s <= await self.read_time_s()

    async def create_file(self, tenant: str, file: FileRecord) -> None:
        data_key = ids.parse_data_key(file.key)
        await self.create_check(tenant, data_key, file.expires_archive_s)
        key_path = await self._locate("keys", tenant, data_key)
        await self._objects.create_object(key_path, _encode_object(file.key))
        path = await self._locate("files", tenant, file.key)
        await self._objects.create_object(path, _encode_object(file))

    async def find_file_key(self, tenant: str, data_key: str) -> str | None:
        """Return the key of the data's file, if it has a record. Release 0.9.0 has stored none."""
        with contextlib.suppress(DamagedDataError):
            key = await self._read_value(str, "keys", tenant, data_key)
            if key and await self._objects.get_object(await self._locate("files", tenant, key)):
                return key
        return None

    async def delete_file_key(self, tenant: str, data_key: str) -> None:
        await self._objects.delete_object(await self._locate("keys", tenant, data_key))

    async def read_file(self, tenant: str, key: str) -> FileRecord | None:
        """Return None for a file that is absent, deleted, erased or expired."""
        names = ("files", key), ("deleted", key), ("deleted", ids.parse_data_key(key))
        paths = [await self._locate(directory, tenant, name) for directory, name in names]
        stored, *tombstones = await map_concurrently(self._objects.get_object, paths)
        file = decode_value(stored.data, FileRecord) if stored and not any(tombstones) else None
        if file and (file.key, file.parts.size_bytes) != (key, ids.parse_size_bytes(key)):
            raise report_damage(paths[0], "a wrong key or size")  # Release 0.9.0 has no checksum.
        return file if file and file.expires_archive_s > await self.read_time_s() else None

    async def create_tombstone(self, tenant: str, key: str) -> None:
        await self.create_check(tenant, key, await self.read_time_s() + MAX_RETENTION_S)
        await self._objects.create_object(await self._locate("deleted", tenant, key), b"")

    async def mark_data_erased(self, tenant: str, data_key: str) -> float:
        """Hide every record of the data. Return the archive time at which that first happened."""
        path = await self._locate("deleted", tenant, data_key)
        if stored := await self._objects.get_object(path):
            with contextlib.suppress(DamagedDataError):
                return decode_value(stored.data, float)
        time_s = float(await self.read_time_s())
        await self._objects.write_object(path, _encode_object(time_s), stored and stored.version)
        return time_s

    async def create_reservation(self, tenant: str, key: str) -> None:
        path = await self._locate("reserved", tenant, key)
        await self._objects.create_object(path, b"")

    async def list_reservations(self, tenant: str) -> list[Reservation]:
        return [
            Reservation(each.path, each.modified_at)
            async for each in self._iterate_objects("reserved", tenant)
        ]

    async def delete_reservation(self, tenant: str, key: str) -> None:
        await self._objects.delete_object(await self._locate("reserved", tenant, key))

    async def delete_tombstone(self, tenant: str, key: str) -> None:
        await self._objects.delete_object(await self._locate("deleted", tenant, key))

    async def list_file_keys(self, tenant: str) -> list[str]:
        return [name async for name in self._iterate_names("files", tenant)]

    async def delete_record(self, tenant: str, key: str) -> None:
        await self._objects.delete_object(await self._locate("files", tenant, key))

    async def start_batch(self, tenant: str, batch: Batch, wall_time: float) -> None:
        """Create the state of a batch that is in the queue, unless it has one.

        From the queue entry on, the cleaner keeps an input file that has not been deleted.
        """
        state = BatchState(batch)
        with contextlib.suppress(DamagedDataError):  # The entry has what the record had.
            if not await self.read_file(tenant, batch.input_file_key):
                ending = Ending(Status.FAILED, wall_time, await self.read_time_s())
                state = BatchState(replace(batch, errors=(INPUT_DELETED,)), ending=ending)
        path = await self._locate("states", tenant, batch.key)
        await self._objects.create_object(path, _encode_object(state))

    async def read_state(self, tenant: str, key: str) -> BatchState | None:
        return await self._read_value(BatchState, "states", tenant, key)

    async def update_state(
        self,
        tenant: str,
        key: str,
        update: Callable[[BatchState], BatchState],
        replacement: BatchState | None = None,
    ) -> BatchState | None:
        """Return the new state, or None if there is none. `update` must be idempotent.

        If the stored state is damaged, `update` gets `replacement`.
        """
        path = await self._locate("states", tenant, key)
        while stored := await self._objects.get_object(path):
            try:
                previous = decode_value(stored.data, BatchState)
            except DamagedDataError:
                if not replacement:
                    raise
                state = update(replacement)
            else:
                if (state := update(previous)) == previous:
                    return state
            if await self._objects.replace_object(path, _encode_object(state), stored.version):
                return state
        return None

    async def list_batch_keys(self, tenant: str) -> list[str]:
        return [name async for name in self._iterate_names("states", tenant)]

    async def delete_state(self, tenant: str, key: str) -> None:
        await self._objects.delete_object(await self._locate("states", tenant, key))

    async def create_queue_entry(self, queued: QueuedBatch, entry: QueueEntry) -> None:
        path = await self._locate(*_get_queue_segments(queued))
        await self._objects.create_object(path, _encode_object(entry))

    async def read_queue_entry(self, queued: QueuedBatch) -> QueueEntry | None:
        return await self._read_value(QueueEntry, *_get_queue_segments(queued))

    async def list_queue(self) -> list[QueuedBatch]:
        names = (name.partition("/") async for name in self._iterate_names("queue"))
        return [QueuedBatch(tenant, *rest.split("-")) async for tenant, _, rest in names]

    async def list_tenant_queue(self, tenant: str) -> list[QueuedBatch]:
        names = self._iterate_names("queue", tenant)
        return [QueuedBatch(tenant, *name.split("-")) async for name in names]

    async def delete_queue_entry(self, queued: QueuedBatch) -> None:
        await self._objects.delete_object(await self._locate(*_get_queue_segments(queued)))

    async def create_check(
        self, tenant: str, key: str, due_archive_s: float, *, is_deletion: bool = False
    ) -> None:
        for due_s in itertools.count(math.ceil(due_archive_s)):
            path = await self._locate_check(Check(due_s, key, tenant))
            is_created = await self._objects.create_object(path, b"1" if is_deletion else b"")
            if is_created or not is_deletion:
                return

    async def list_due_checks(self, max_count: int) -> list[Check]:
        """Return the earliest first."""
        time_s, checks = await self.read_time_s(), list[Check]()
        async for each in self._iterate_objects("checks"):
            due_s, key, tenant = each.path.split("-", 2)
            if int(due_s) > time_s or len(checks) == max_count:
                break
            checks.append(Check(int(due_s), key, tenant, bool(each.size_bytes)))
        return checks

    async def delete_check(self, check: Check) -> None:
        await self._objects.delete_object(await self._locate_check(check))

    async def claim_idempotency_key(self, tenant: str, key_hash: str, batch: Batch) -> Batch:
        """Return the first batch that has claimed the key."""
        await self.create_check(tenant, key_hash, batch.expires_archive_s)
        path = await self._locate("claims", tenant, key_hash)
        await self._objects.create_object(path, _encode_object(batch))
        return await self.read_claim(tenant, key_hash) or batch

    async def read_claim(self, tenant: str, key_hash: str) -> Batch | None:
        return await self._read_value(Batch, "claims", tenant, key_hash)

    async def find_claim_time(self, metro: str, tenant: str, key_hash: str) -> float | None:
        """Return the wall time of another metro's claim, whose objects can only be listed."""
        directory = f"batches/{metro}/claims/{tenant}"
        path = f"{directory}/{key_hash}"
        infos = await self._objects.list_objects(directory, path[:-1], limit=1)
        return next((each.modified_at for each in infos if each.path == path), None)

    async def delete_claim(self, tenant: str, key_hash: str) -> None:
        await self._objects.delete_object(await self._locate("claims", tenant, key_hash))

    async def _locate(self, *segments: str) -> str:
        if not self._archive_name:
            await self.read_time_s()
        return "/".join(("batches", self._archive_name, *segments))

    async def _locate_part(self, tenant: str, data_key: str, part_id: PartId) -> str:
        return await self._locate("data", tenant, data_key, f"{part_id.epoch}-{part_id.number}")

    async def _locate_check(self, check: Check) -> str:
        name = f"{check.due_archive_s:012d}-{check.key}-{check.tenant}"
        return await self._locate("checks", name)

    async def _read_value(self, value_type: type[_T], *segments: str) -> _T | None:
        stored = await self._objects.get_object(await self._locate(*segments))
        return decode_value(stored.data, value_type) if stored else None

    async def _iterate_names(self, *segments: str) -> AsyncIterator[str]:
        async for each in self._iterate_objects(*segments):
            yield each.path

    async def _iterate_objects(self, *segments: str) -> AsyncIterator[ObjectInfo]:
        """Yield the objects of a directory, with paths relative to it."""
        directory, after = await self._locate(*segments), ""
        while True:
            page = await self._objects.list_objects(directory, after)
            for each in page:
                yield each._replace(path=each.path[len(directory) + 1 :])
            if len(page) < MAX_LIST_COUNT:
                return
            after = page[-1].path


def _get_queue_segments(queued: QueuedBatch) -> tuple[str, ...]:
    return "queue", queued.tenant, f"{queued.key}-{queued.input_file_key}"


async def read_ahead(
    read: Callable[[_A], Awaitable[_T]], items: Iterable[_A]
) -> AsyncGenerator[_T, None]:
    """Yield the results in order, with a few reads in progress. The caller must close this."""
    tasks = (asyncio.ensure_future(read(item)) for item in items)
    pending = list(itertools.islice(tasks, _CONCURRENT_PART_COUNT))
    try:
        while pending:
            result = await pending[0]
            pending = [*pending[1:], *itertools.islice(tasks, 1)]
            yield result
    finally:
        for task in pending:
            task.cancel()
        await asyncio.gather(*pending, return_exceptions=True)
