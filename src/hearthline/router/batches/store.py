"""One metro's files and batches in the object store, below `batches/METRO/`.

| Path                              | Content                                                |
|-----------------------------------|--------------------------------------------------------|
| `files/TENANT/KEY`                | A `FileRecord`                                         |
| `deleted/TENANT/KEY`              | Nothing. It hides a record that a late write restores  |
| `data/TENANT/DATA_KEY/EPOCH-N`    | A part of a file                                       |
| `states/TENANT/KEY`               | A `BatchState`                                         |
| `queue/TENANT/KEY-INPUT_FILE_KEY` | A `QueueEntry`                                         |
| `claims/TENANT/HASH`              | The `Batch` that an idempotency key has created        |
| `checks/TIME-KEY-TENANT`          | Nothing. At that archive time, `BatchCleaner` checks `KEY`  |

A check is created before what it refers to, so no crash leaves an object that is never deleted.
"""

import asyncio
import itertools
import math
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Iterable
from typing import NamedTuple, TypeVar

from hearthline.archive.concurrency import map_concurrently
from hearthline.journal.archive_position import read_journal_view
from hearthline.journal.state import JournalState
from hearthline.objects.interface import MAX_LIST_COUNT, ObjectStore
from hearthline.router.batches import ids
from hearthline.router.batches.records import (
    PART_BYTES,
    Batch,
    BatchState,
    FileRecord,
    PartId,
    QueueEntry,
)
from hearthline.storage_errors import StorageError
from hearthline.store.interface import Store, StoreUnavailableError
from hearthline.store.values import decode_value, encode_value

OUTAGE_ERRORS = (StorageError,)

_CONCURRENT_PART_COUNT = 4
_A = TypeVar("_A")
_T = TypeVar("_T")


class MissingPartError(Exception):
    """The file has been erased."""


class QueuedBatch(NamedTuple):
    tenant: str
    key: str
    input_file_key: str

    @property
    def input_data_key(self) -> str:
        return ids.parse_data_key(self.input_file_key)


class Check(NamedTuple):
    due_archive_s: int
    key: str
    """The key of a batch, of a deleted file or of data, or the hash of an idempotency key."""
    tenant: str


class BatchStore:
    """Reads and writes the objects of files and batches.

    Each method may raise one of `OUTAGE_ERRORS`.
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

    async def create_file(self, tenant: str, file: FileRecord) -> None:
        await self.create_check(tenant, ids.parse_data_key(file.key), file.expires_archive_s)
        path = await self._locate("files", tenant, file.key)
        await self._objects.create_object(path, encode_value(file))

    async def read_file(self, tenant: str, key: str) -> FileRecord | None:
        """Return None for a file that is absent, deleted or expired."""
        directories = "files", "deleted"
        paths = [await self._locate(directory, tenant, key) for directory in directories]
        stored, tombstone = await map_concurrently(self._objects.get_object, paths)
        file = decode_value(stored.data, FileRecord) if stored and not tombstone else None
        return file if file and file.expires_archive_s > await self.read_time_s() else None

    async def create_tombstone(self, tenant: str, file: FileRecord) -> None:
        await self.create_check(tenant, file.key, file.expires_archive_s)
        await self._objects.create_object(await self._locate("deleted", tenant, file.key), b"")

    async def delete_tombstone(self, tenant: str, key: str) -> None:
        await self._objects.delete_object(await self._locate("deleted", tenant, key))

    async def list_file_keys(self, tenant: str) -> list[str]:
        return [name async for name in self._iterate_names("files", tenant)]

    async def delete_record(self, tenant: str, key: str) -> None:
        await self._objects.delete_object(await self._locate("files", tenant, key))

    async def create_state(self, tenant: str, state: BatchState) -> None:
        """Do nothing if the batch has a state."""
        path = await self._locate("states", tenant, state.batch.key)
        await self._objects.create_object(path, encode_value(state))

    async def read_state(self, tenant: str, key: str) -> BatchState | None:
        return await self._read_value(BatchState, "states", tenant, key)

    async def update_state(
        self, tenant: str, key: str, update: Callable[[BatchState], BatchState]
    ) -> BatchState | None:
        """Return the new state, or None if there is none. `update` must be idempotent."""
        path = await self._locate("states", tenant, key)
        while stored := await self._objects.get_object(path):
            state = update(previous := decode_value(stored.data, BatchState))
            if state == previous:
                return state
            if await self._objects.replace_object(path, encode_value(state), stored.version):
                return state
        return None

    async def list_batch_keys(self, tenant: str) -> list[str]:
        return [name async for name in self._iterate_names("states", tenant)]

    async def delete_state(self, tenant: str, key: str) -> None:
        await self._objects.delete_object(await self._locate("states", tenant, key))

    async def create_queue_entry(self, queued: QueuedBatch, entry: QueueEntry) -> None:
        path = await self._locate(*_get_queue_segments(queued))
        await self._objects.create_object(path, encode_value(entry))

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

    async def create_check(self, tenant: str, key: str, due_archive_s: float) -> None:
        check = Check(math.ceil(due_archive_s), key, tenant)
        await self._objects.create_object(await self._locate_check(check), b"")

    async def iterate_checks(self) -> AsyncIterator[Check]:
        """Yield the checks that are due, the earliest first."""
        time_s = await self.read_time_s()
        async for name in self._iterate_names("checks"):
            due_s, key, tenant = name.split("-", 2)
            if int(due_s) > time_s:
                return
            yield Check(int(due_s), key, tenant)

    async def delete_check(self, check: Check) -> None:
        await self._objects.delete_object(await self._locate_check(check))

    async def claim_idempotency_key(self, tenant: str, key_hash: str, batch: Batch) -> Batch:
        """Return the first batch that has claimed the key."""
        await self.create_check(tenant, key_hash, batch.expires_archive_s)
        path = await self._locate("claims", tenant, key_hash)
        await self._objects.create_object(path, encode_value(batch))
        return await self.read_claim(tenant, key_hash) or batch

    async def read_claim(self, tenant: str, key_hash: str) -> Batch | None:
        return await self._read_value(Batch, "claims", tenant, key_hash)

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
        directory, after = await self._locate(*segments), ""
        while True:
            page = await self._objects.list_objects(directory, after)
            for each in page:
                yield each.path[len(directory) + 1 :]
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
