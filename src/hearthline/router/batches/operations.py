"""The calls of a tenant on the files and batches that this metro stores."""

import asyncio
import contextlib
import functools
import math
from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from hearthline.archive.concurrency import map_concurrently
from hearthline.billing.prices import Rates
from hearthline.protocol.errors import Failure, RequestError
from hearthline.registry.key_proofs import KeyProof
from hearthline.router import failures
from hearthline.router.batches import ids
from hearthline.router.batches.api_keys import build_queue_entry
from hearthline.router.batches.ids import FileKey, FileKind, KeyHash
from hearthline.router.batches.quota import MAX_OBJECT_COUNT, StorageQuota
from hearthline.router.batches.records import (
    COMPLETION_WINDOW_S,
    MAX_RETENTION_S,
    Batch,
    BatchState,
    Endpoint,
    FileRecord,
    PartId,
    Parts,
    RetentionSeconds,
    Status,
)
from hearthline.router.batches.store import (
    BatchStore,
    MissingPartError,
    QueuedBatch,
)
from hearthline.router.config import BatchLimits
from hearthline.runtime import Runtime
from hearthline.storage_errors import DamagedDataError, OutageError
from hearthline.store.interface import Store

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

    Each method raises `RequestError`, or a `StorageError`.
    """

    def __init__(
        self,
        store: BatchStore,
        journal: Store,
        runtime: Runtime,
        limits: BatchLimits,
        announce_change: Callable[[str], None],
        list_rates: Callable[[], dict[str, Rates]],
        list_other_metros: Callable[[], list[str]] = list,
    ) -> None:
        self._store = store
        self._journal = journal
        self._runtime = runtime
        self._limits = limits
        self.quota = StorageQuota(store, runtime, limits.stored_mib << 20)
        self._announce_change = announce_change
        self._list_rates = list_rates
        self._list_other_metros = list_other_metros

    async def read_file(self, tenant: str, key: str) -> FileRecord:
        """A file whose record is damaged can still be listed and deleted."""
        try:
            file = await self._store.read_file(tenant, key)
        except DamagedDataError:
            parts = Parts(ids.parse_size_bytes(key))
            return FileRecord(key, "", parts, MAX_RETENTION_S, math.inf, is_damaged=True)
        if not file:
            raise RequestError(FILE_NOT_FOUND)
        return file

    async def read_part(self, tenant: str, query: PartQuery) -> bytes:
        try:
            data_key = ids.parse_data_key(query.file_key)
            return await self._store.read_part(tenant, data_key, query.part_id)
        except MissingPartError:
            raise RequestError(FILE_NOT_FOUND) from None

    async def delete_file(self, tenant: str, key: str) -> None:
        """Delete a file, and erase its data unless a batch uses that.

        So no tenant can delete faster than its data is erased. The first check finishes the delete
        if this call does not.
        """
        await self.read_file(tenant, key)
        store, data_key, time_s = (
            self._store,
            ids.parse_data_key(key),
            await self._store.read_time_s(),
        )
        await store.create_check(tenant, data_key, time_s + _DELETION_TIMEOUT_S, is_deletion=True)
        await store.create_tombstone(tenant, key)
        with contextlib.suppress(OutageError):
            # A second listing must confirm that no batch uses it.
            queue, later_queue, _ = await asyncio.gather(
                store.list_tenant_queue(tenant),
                store.list_tenant_queue(tenant),
                store.delete_record(tenant, key),
            )
            if not any(data_key in each.list_data_keys() for each in [*queue, *later_queue]):
                await store.delete_data(tenant, data_key)
                return
        with contextlib.suppress(OutageError):
            await store.create_check(tenant, data_key, math.floor(time_s))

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
        file = None
        if not (batch := await store.read_claim(tenant, key_hash) if key_hash else None):
            file, batch = await self._prepare_batch(tenant, request)
            if key_hash:
                await self._check_other_claims(tenant, key_hash)
                batch = await store.claim_idempotency_key(tenant, key_hash, batch)
        if any(getattr(batch, name) != getattr(request, name) for name in _REQUEST_FIELDS):
            raise RequestError(failures.KEY_REUSED)
        if key_hash and (state := await self._find_state(tenant, batch.key)):
            return state.batch
        if key_hash:  # Of two metros that claim a key at once, at least one sees the other.
            await self._check_other_claims(tenant, key_hash)
        file = file or await self._read_input_file(tenant, batch.input_file_key)
        entry = await build_queue_entry(
            batch, file.parts, request.key, self._journal, self._runtime
        )
        entry = replace(entry, rates=self._list_rates())
        await store.create_check(tenant, batch.key, batch.expires_archive_s + MAX_RETENTION_S)
        try:
            queued = QueuedBatch(tenant, batch.key, batch.input_file_key)
            await store.create_queue_entry(queued, entry)
            await store.start_batch(tenant, batch, self._runtime.get_wall_time())
        except OutageError:
            raise RequestError(CREATION_UNCONFIRMED) from None
        self._announce_change(batch.key)
        return batch

    async def read_batch(self, tenant: str, key: str) -> Batch:
        if not (state := await self._find_state(tenant, key)):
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

        try:
            await self.read_batch(tenant, key)
            state = await self._store.update_state(tenant, key, request_cancel)
        except DamagedDataError:
            self._announce_change(key)  # Its feeder replaces the state.
            raise
        if not state:
            raise RequestError(BATCH_NOT_FOUND)
        self._announce_change(key)
        return state.batch

    async def list_batch_keys(self, tenant: str, query: KeyQuery) -> list[str]:
        """A batch runs once it is in the queue, which precedes its state."""
        queue = await self._store.list_tenant_queue(tenant)
        keys = {*(each.key for each in queue), *await self._store.list_batch_keys(tenant)}
        return query.select_keys(sorted(keys))

    async def _check_other_claims(self, tenant: str, key_hash: str) -> None:
        """Refuse a key that another metro has, whose batch therefore has another input file."""
        find_time = functools.partial(self._store.find_claim_time, tenant=tenant, key_hash=key_hash)
        times = await map_concurrently(find_time, self._list_other_metros())
        # A metro that is down deletes no claim.
        min_time = self._runtime.get_wall_time() - COMPLETION_WINDOW_S
        if any(each is not None and each > min_time for each in times):
            raise RequestError(failures.KEY_REUSED)

    async def _find_state(self, tenant: str, key: str) -> BatchState | None:
        """Return the batch's state, after completing a creation that has only queued it."""
        store = self._store
        if state := await store.read_state(tenant, key):
            return state
        for queued in await store.list_tenant_queue(tenant):
            if queued.key == key and (entry := await store.read_queue_entry(queued)):
                await store.start_batch(tenant, entry.batch, self._runtime.get_wall_time())
                self._announce_change(key)
                return await store.read_state(tenant, key)
        return None

    async def _read_input_file(self, tenant: str, key: str) -> FileRecord:
        if (file := await self.read_file(tenant, key)).is_damaged:
            raise RequestError(failures.ARCHIVE_DAMAGED)
        if ids.parse_file_kind(key) is not FileKind.INPUT:
            raise RequestError(_NOT_AN_INPUT_FILE)
        return file

    async def _prepare_batch(self, tenant: str, request: BatchRequest) -> tuple[FileRecord, Batch]:
        runtime = self._runtime
        file, _ = await asyncio.gather(
            self._read_input_file(tenant, request.input_file_key), self._check_batch_limits(tenant)
        )
        token = runtime.generate_secret(ids.TOKEN_BYTES).hex()
        return file, Batch(
            key=ids.format_batch_key(runtime.get_wall_time(), token),
            expires_archive_s=await self._store.read_time_s() + COMPLETION_WINDOW_S,
            **{name: getattr(request, name) for name in _REQUEST_FIELDS},
        )

    async def _check_batch_limits(self, tenant: str) -> None:
        queue, keys, _ = await asyncio.gather(
            self._store.list_tenant_queue(tenant),
            self._store.list_batch_keys(tenant),
            self.quota.check_space(tenant),
        )
        if len(queue) >= self._limits.unfinished_count:
            queue = await self.quota.list_unfinished(queue)
        if len(queue) >= self._limits.unfinished_count or len(keys) >= MAX_OBJECT_COUNT:
            message = (
                f"The tenant has {len(queue)} unfinished batches in this metro, limit "
                f"{self._limits.unfinished_count}, and {len(keys)} of the last 31 days, limit "
                f"{MAX_OBJECT_COUNT}."
            )
            raise RequestError(Failure(429, "batch_limit_exceeded", message))
