"""Writes a new file to the object store, part by part."""

import asyncio
import contextlib

from hearthline.protocol.errors import Failure, RequestError
from hearthline.router.batches import ids
from hearthline.router.batches.ids import FileKind
from hearthline.router.batches.operations import Operations
from hearthline.router.batches.records import MAX_FILE_BYTES, PART_BYTES, FileRecord, PartId, Parts
from hearthline.router.batches.store import OUTAGE_ERRORS, BatchStore
from hearthline.runtime import Runtime

UPLOAD_TIMEOUT_S = 3600.0
"""`BatchCleaner` erases the parts of an upload that has no record by then."""
_LATE_WRITE_S = 30.0
"""A write that has failed, even that of the record, may still be applied for a while."""
_MAX_WRITING_PART_COUNT = 4
FILE_TOO_LARGE = Failure(
    413, "request_too_large", f"The file exceeds the limit of {MAX_FILE_BYTES} bytes.", "file"
)
_TIMED_OUT = Failure(408, "request_body_timeout", f"The upload took over {UPLOAD_TIMEOUT_S:g} s.")


class FileWriter:
    """Writes one uploaded file.

    Its methods raise as those of `Operations` do. The caller must end with `close`.
    """

    def __init__(
        self, tenant: str, store: BatchStore, operations: Operations, runtime: Runtime
    ) -> None:
        self._tenant = tenant
        self._store = store
        self._operations = operations
        self._runtime = runtime
        self._timeout_at = runtime.get_time() + 0.99 * UPLOAD_TIMEOUT_S
        self._data_key = runtime.generate_secret(ids.TOKEN_BYTES).hex() + FileKind.INPUT
        self._buffer = bytearray()
        self._size_bytes = self._part_count = 0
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
        if self._buffer:
            await self._start_part()
        await self._operations.check_storage_limit(self._tenant, self._size_bytes)
        await asyncio.gather(*self._writes)
        file = FileRecord(
            ids.format_file_key(self._runtime.get_wall_time(), self._data_key, self._size_bytes),
            filename,
            Parts(self._size_bytes, {0: self._part_count}),
            retention_s,
            await self._store.read_time_s() + retention_s,
        )
        await self._store.create_file(self._tenant, file)
        if self._runtime.get_time() > self._timeout_at:
            await self._store.delete_record(self._tenant, file.key)
            raise RequestError(_TIMED_OUT)
        self._is_committed = True
        return file

    def close(self) -> None:
        """Have the parts of an incomplete upload erased."""
        if self._part_count and not self._is_committed:
            self._runtime.spawn_task(self._discard_parts())

    async def _start_part(self) -> None:
        store, tenant = self._store, self._tenant
        if self._runtime.get_time() > self._timeout_at:
            raise RequestError(_TIMED_OUT)
        if not self._part_count:
            await store.create_check(
                tenant, self._data_key, await store.read_time_s() + UPLOAD_TIMEOUT_S
            )
        if len(self._writes) == _MAX_WRITING_PART_COUNT:
            await self._writes[0]
            del self._writes[0]
        part = PartId(0, self._part_count), bytes(self._buffer[:PART_BYTES])
        del self._buffer[:PART_BYTES]
        self._writes.append(asyncio.create_task(store.write_part(tenant, self._data_key, *part)))
        self._part_count += 1

    async def _discard_parts(self) -> None:
        await asyncio.gather(*self._writes, return_exceptions=True)
        with contextlib.suppress(*OUTAGE_ERRORS):
            time_s = await self._store.read_time_s()
            await self._store.create_check(self._tenant, self._data_key, time_s + _LATE_WRITE_S)
