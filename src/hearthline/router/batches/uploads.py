"""Writes a new file to the object store, part by part."""

import asyncio
import contextlib
import functools
import zlib

from hearthline.archive.concurrency import map_concurrently
from hearthline.protocol.errors import Failure, RequestError
from hearthline.router.batches import ids
from hearthline.router.batches.ids import FileKind
from hearthline.router.batches.operations import Operations
from hearthline.router.batches.records import MAX_FILE_BYTES, PART_BYTES, FileRecord, PartId, Parts
from hearthline.router.batches.store import BatchStore
from hearthline.runtime import Runtime
from hearthline.storage_errors import OutageError

UPLOAD_TIMEOUT_S = 3600.0
"""`BatchCleaner` erases the parts of an upload that has no record by then."""
_MAX_UNRESERVED_BYTES = 4 * PART_BYTES
"""How far the stored parts of an upload of unknown size may exceed its reservation."""
_MAX_WRITING_PART_COUNT = 4
_RETRY_INTERVAL_S = 5.0
FILE_TOO_LARGE = Failure(
    413, "request_too_large", f"The file exceeds the limit of {MAX_FILE_BYTES} bytes.", "file"
)
_TIMED_OUT = Failure(408, "request_body_timeout", f"The upload took over {UPLOAD_TIMEOUT_S:g} s.")


class FileWriter:
    """Writes one uploaded file.

    Its methods raise as those of `Operations` do. The caller must end with `close`.
    """

    def __init__(
        self,
        tenant: str,
        store: BatchStore,
        operations: Operations,
        runtime: Runtime,
        min_size_bytes: int = 0,
    ) -> None:
        """`min_size_bytes` lets an upload be refused before its first part is stored."""
        self._tenant = tenant
        self._store = store
        self._operations = operations
        self._runtime = runtime
        self._timeout_at = runtime.get_time() + 0.99 * UPLOAD_TIMEOUT_S
        self._data_key = runtime.generate_secret(ids.TOKEN_BYTES).hex() + FileKind.INPUT
        self._buffer = bytearray()
        self._size_bytes, self._min_size_bytes = 0, min_size_bytes
        self._started_at = runtime.get_wall_time()
        self._checksums: list[int] = []
        self._reservation_keys: list[str] = []
        self._reserved_bytes = -1
        self._writes: list[asyncio.Task[None]] = []
        self._is_committed = False

    async def write_data(self, data: bytes) -> None:
        self._size_bytes += len(data)
        if self._size_bytes > MAX_FILE_BYTES:
            raise RequestError(FILE_TOO_LARGE)
        self._buffer += data
        while len(self._buffer) >= PART_BYTES:
            await self._start_part()

    async def commit_file(self, filename: str, retention_s: int) -> FileRecord:
        if self._size_bytes > self._reserved_bytes:
            await self._reserve_space(self._size_bytes)
        if self._buffer:
            await self._start_part()
        await asyncio.gather(*self._writes)
        file = FileRecord(
            ids.format_file_key(self._runtime.get_wall_time(), self._data_key, self._size_bytes),
            filename,
            Parts().add_parts(0, self._size_bytes, self._checksums),
            retention_s,
            await self._store.read_time_s() + retention_s,
        )
        await self._store.create_file(self._tenant, file)
        if self._runtime.get_time() > self._timeout_at:
            await self._store.delete_record(self._tenant, file.key)
            raise RequestError(_TIMED_OUT)
        self._is_committed = True
        with contextlib.suppress(OutageError):  # The cleaner does it otherwise.
            await self._release_space()
        return file

    def close(self) -> None:
        """Have the parts of an incomplete upload erased."""
        if self._reservation_keys and not self._is_committed:
            self._runtime.spawn_task(self._discard_parts())

    async def _start_part(self) -> None:
        store, tenant = self._store, self._tenant
        if self._runtime.get_time() > self._timeout_at:
            raise RequestError(_TIMED_OUT)
        if (
            not self._reservation_keys
            or self._size_bytes > self._reserved_bytes + _MAX_UNRESERVED_BYTES
        ):
            await self._reserve_space(max(self._size_bytes, self._min_size_bytes))
        if len(self._writes) == _MAX_WRITING_PART_COUNT:
            await self._writes[0]
            del self._writes[0]
        part_id, data = PartId(0, len(self._checksums)), bytes(self._buffer[:PART_BYTES])
        del self._buffer[:PART_BYTES]
        self._checksums.append(zlib.crc32(data))
        write = store.write_part(tenant, self._data_key, part_id, data)
        self._writes.append(asyncio.create_task(write))

    async def _reserve_space(self, size_bytes: int) -> None:
        store, tenant = self._store, self._tenant
        if not self._reservation_keys:
            due_s = await store.read_time_s() + UPLOAD_TIMEOUT_S
            await store.create_check(tenant, self._data_key, due_s)
        key = ids.format_file_key(self._started_at, self._data_key, size_bytes)
        self._reservation_keys.append(key)
        await store.create_reservation(tenant, key)
        await self._operations.quota.check_space(tenant, key)
        self._reserved_bytes = size_bytes

    async def _release_space(self) -> None:
        delete_reservation = functools.partial(self._store.delete_reservation, self._tenant)
        await map_concurrently(delete_reservation, self._reservation_keys)

    async def _discard_parts(self) -> None:
        """Erase the parts, and have the cleaner erase what is written late, even a record."""
        await asyncio.gather(*self._writes, return_exceptions=True)
        self._writes.clear()  # The traceback of a failed write refers to this writer.
        store, tenant, data_key = self._store, self._tenant, self._data_key
        while self._runtime.get_time() < self._timeout_at:  # The upload's first check follows.
            with contextlib.suppress(OutageError):
                if self._checksums:
                    await store.create_check(tenant, data_key, await store.read_time_s())
                    await store.mark_data_erased(tenant, data_key)
                    await store.delete_data(tenant, data_key)
                await self._release_space()
                return
            await asyncio.sleep(self._runtime.add_jitter(_RETRY_INTERVAL_S))
