"""The calls of a tenant on the files and batches that this metro stores."""

import asyncio
import contextlib
import math
from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from hearthline.protocol.errors import Failure, RequestError
from hearthline.registry.key_proofs import KeyProof
from hearthline.router import failures
from hearthline.router.batches import ids
from hearthline.router.batches.api_keys import build_queue_entry
from hearthline.router.batches.ids import FileKey, FileKind, KeyHash
from hearthline.router.batches.records import (
    COMPLETION_WINDOW_S,
    MAX_RETENTION_S,
    Batch,
    BatchState,
    Endpoint,
    FileRecord,
    PartId,
    RetentionSeconds,
    Status,
)
from hearthline.router.batches.store import (
    OUTAGE_ERRORS,
    BatchStore,
    MissingPartError,
    QueuedBatch,
)
from hearthline.router.config import BatchLimits
from hearthline.runtime import Runtime
from hearthline.store.interface import Store

MAX_OBJECT_COUNT = 20_000
"""The limit on one tenant's files in one metro, and on its batches. A listing reads all keys."""

FILE_NOT_FOUND = Failure(404, "file_not_found", "No file of this tenant has this ID.")
BATCH_NOT_FOUND = Failure(404, "batch_not_found", "No batch of this tenant has this ID.")
CREATION_UNCONFIRMED = Failure(
    503,
    "batch_unconfirmed",
    "The batch may have been created. List the batches before you create it again.",
)
_REQUEST_FIELDS = ("input_file_key", "endpoint", "metadata", "output_retention_s")
_DELETION_TIMEOUT_S = 60.0
_NOT_AN_INPUT_FILE = Failure(
    400, "invalid_request", "The file's purpose must be `batch`.", "input_file_id"
)


class PartQuery(msgspec.Struct, frozen=True):
    file_key: FileKey
    part_id: PartId


class KeyQuery(msgspec.Struct, frozen=True):
    """The first `limit` keys that follow `after`."""

    after: str | None
    limit: int
    is_descending: bool
    purpose: str | None = None

    def select_keys(self, sorted_keys: list[str]) -> list[str]:
        keys, after = sorted_keys[::-1] if self.is_descending else sorted_keys, self.after
        if after:
            keys = [k for k in keys if k != after and (k < after) == self.is_descending]
        return keys[: self.limit]


class BatchRequest(msgspec.Struct, frozen=True):
    input_file_key: FileKey
    endpoint: Endpoint
    metadata: dict[str, str] | None
    output_retention_s: RetentionSeconds
    key: KeyProof
    """The proof of the API key, for the calls that the input file's metro makes."""
    idempotency_hash: KeyHash | None = None


class Operations:
    """Reads, creates, cancels and deletes this metro's files and batches.

    Each method raises `RequestError`, or one of `OUTAGE_ERRORS`.
    """

    def __init__(
        self,
        store: BatchStore,
        journal: Store,
        runtime: Runtime,
        limits: BatchLimits,
        announce_change: Callable[[str], None],
    ) -> None:
        self._store = store
        self._journal = journal
        self._runtime = runtime
        self._limits = limits
        self._announce_change = announce_change

    async def check_storage_limit(self, tenant: str, added_bytes: int) -> None:
        """Refuse `added_bytes` that would exceed the tenant's storage limit.

        A deleted file counts while a batch reads it.
        """
        file_keys, queue = await asyncio.gather(
            self._store.list_file_keys(tenant), self._store.list_tenant_queue(tenant)
        )
        keys = {*file_keys, *(queued.input_file_key for queued in queue)}
        stored_bytes = sum(map(ids.parse_size_bytes, keys))
        max_bytes = self._limits.stored_mib << 20
        if stored_bytes + added_bytes > max_bytes or len(keys) >= MAX_OBJECT_COUNT:
            message = (
                f"The tenant has {len(keys)} files with {stored_bytes} bytes in this metro, and "
                f"may have {MAX_OBJECT_COUNT} with {max_bytes} bytes. Delete some files."
            )
            raise RequestError(Failure(429, "storage_limit_exceeded", message))

    async def read_file(self, tenant: str, key: str) -> FileRecord:
        if not (file := await self._store.read_file(tenant, key)):
            raise RequestError(FILE_NOT_FOUND)
        return file

    async def read_part(self, tenant: str, query: PartQuery) -> bytes:
        try:
            data_key = ids.parse_data_key(query.file_key)
            return await self._store.read_part(tenant, data_key, query.part_id)
        except MissingPartError:
            raise RequestError(FILE_NOT_FOUND) from None

    async def delete_file(self, tenant: str, key: str) -> None:
        """Delete a file, and schedule two checks that erase its data.

        The first check covers a crash after the deletion, and the second has no delay.
        """
        file = await self.read_file(tenant, key)
        data_key, time_s = ids.parse_data_key(key), await self._store.read_time_s()
        await self._store.create_check(tenant, data_key, time_s + _DELETION_TIMEOUT_S)
        await self._store.create_tombstone(tenant, file)
        with contextlib.suppress(*OUTAGE_ERRORS):
            await self._store.delete_record(tenant, key)
            await self._store.create_check(tenant, data_key, math.floor(time_s))

    async def list_file_keys(self, tenant: str, query: KeyQuery) -> list[str]:
        keys = await self._store.list_file_keys(tenant)
        if query.purpose:
            keys = [key for key in keys if ids.parse_file_kind(key).purpose == query.purpose]
        return query.select_keys(keys)

    async def create_batch(self, tenant: str, request: BatchRequest) -> Batch:
        """Store and queue a new batch.

        A repeat of an idempotency key completes the creation that the first call began.
        """
        store, key_hash = self._store, request.idempotency_hash
        if not (batch := await store.read_claim(tenant, key_hash) if key_hash else None):
            batch = await self._prepare_batch(tenant, request)
            if key_hash:
                batch = await store.claim_idempotency_key(tenant, key_hash, batch)
        if any(getattr(batch, name) != getattr(request, name) for name in _REQUEST_FIELDS):
            raise RequestError(failures.KEY_REUSED)
        if key_hash and (state := await store.read_state(tenant, batch.key)):
            return state.batch
        entry = await build_queue_entry(batch, request.key, self._journal, self._runtime)
        await store.create_check(tenant, batch.key, batch.expires_archive_s + MAX_RETENTION_S)
        try:
            queued = QueuedBatch(tenant, batch.key, batch.input_file_key)
            await store.create_queue_entry(queued, entry)
            await store.create_state(tenant, BatchState(batch))
        except OUTAGE_ERRORS:
            raise RequestError(CREATION_UNCONFIRMED) from None
        self._announce_change(batch.key)
        return batch

    async def read_batch(self, tenant: str, key: str) -> Batch:
        if not (state := await self._store.read_state(tenant, key)):
            raise RequestError(BATCH_NOT_FOUND)
        return state.batch

    async def cancel_batch(self, tenant: str, key: str) -> Batch:
        def request_cancel(state: BatchState) -> BatchState:
            if not state.ending:
                batch = state.batch.enter_status(Status.CANCELLING, self._runtime.get_wall_time())
                return replace(state, batch=batch)
            if state.ending.status is not Status.CANCELLED:
                message = f"The batch cannot be cancelled, because it is {state.ending.status}."
                raise RequestError(Failure(409, "batch_not_cancellable", message))
            return state

        if not (state := await self._store.update_state(tenant, key, request_cancel)):
            raise RequestError(BATCH_NOT_FOUND)
        self._announce_change(key)
        return state.batch

    async def list_batch_keys(self, tenant: str, query: KeyQuery) -> list[str]:
        return query.select_keys(await self._store.list_batch_keys(tenant))

    async def _prepare_batch(self, tenant: str, request: BatchRequest) -> Batch:
        file_key, runtime = request.input_file_key, self._runtime
        await asyncio.gather(self.read_file(tenant, file_key), self._check_batch_limits(tenant))
        if ids.parse_file_kind(file_key) is not FileKind.INPUT:
            raise RequestError(_NOT_AN_INPUT_FILE)
        token = runtime.generate_secret(ids.TOKEN_BYTES).hex()
        return Batch(
            key=ids.format_batch_key(runtime.get_wall_time(), token),
            expires_archive_s=await self._store.read_time_s() + COMPLETION_WINDOW_S,
            **{name: getattr(request, name) for name in _REQUEST_FIELDS},
        )

    async def _check_batch_limits(self, tenant: str) -> None:
        queue, keys, _ = await asyncio.gather(
            self._store.list_tenant_queue(tenant),
            self._store.list_batch_keys(tenant),
            self.check_storage_limit(tenant, 0),
        )
        if len(queue) >= self._limits.unfinished_count or len(keys) >= MAX_OBJECT_COUNT:
            message = (
                f"The tenant has {len(queue)} unfinished batches in this metro, limit "
                f"{self._limits.unfinished_count}, and {len(keys)} of the last 31 days, limit "
                f"{MAX_OBJECT_COUNT}."
            )
            raise RequestError(Failure(429, "batch_limit_exceeded", message))
