"""The reads and conditional writes of one conversation's document, whichever metro stores it."""

import asyncio
import contextlib
from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from hearthline.archive.conversation_objects import (
    TOMBSTONE,
    Action,
    ObjectCall,
    ObjectReply,
    format_alias,
)
from hearthline.archive.encoding import DamagedObjectError, decode_object, encode_object
from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.request_ids import parse_metro
from hearthline.registry.key_proofs import KeyProof
from hearthline.router import failures
from hearthline.router.api.calls import Call
from hearthline.router.api.conversations.document import Document, compute_digest
from hearthline.router.requests.interfaces import RequestService
from hearthline.runtime import Runtime

WRITE_TIMEOUT_S = 20.0
"""The timeout of a change, with its wait behind other writers of the same conversation."""
OVER_QUOTA = Failure(
    400,
    "storage_limit_exceeded",
    "The tenant's conversations exceed their storage limit. Delete some.",
    "conversation",
)

_MAX_FAILED_WRITES = 4
"""S3 can refuse a conditional write beside a concurrent one, which looks like an outage."""
_MAX_RETRY_DELAY_S = 0.2
_TOO_MANY_WRITERS = Failure(
    429, "rate_limit_exceeded", "Too many other calls are changing this conversation."
)


@dataclass(eq=False, slots=True)
class _Update:
    change: Callable[[Document], Document]
    allows_deleted: bool
    is_sent: bool = False
    result: Document | Failure | None = None


@dataclass
class UpdateQueue:
    """One router's calls that wait to change a conversation. The lock's holder writes for all."""

    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    updates: list[_Update] = field(default_factory=list)


class DocumentStore:
    """One call's or one job's access to a document. Each method raises `RequestError`."""

    def __init__(
        self,
        service: RequestService,
        runtime: Runtime,
        tenant: str,
        conversation_id: str,
        key: KeyProof,
        call: Call | None,
        queue: UpdateQueue,
    ) -> None:
        """`call` is charged for what is read."""
        self.conversation_id = conversation_id
        self.has_uncertain_write = False
        """Whether the last update has failed, but may have taken effect."""
        self.is_over_quota = False
        """What the last read has said about the tenant."""
        self._service = service
        self._runtime = runtime
        self._tenant = tenant
        self._key = key
        self._call = call
        self._queue = queue
        self._snapshot: tuple[Document, str] | None = None
        """The last read and its version, with which the next update starts."""
        self._held_bytes = 0

    async def create_document(self, document: Document) -> None:
        reply = await self._call_store(ObjectCall(Action.CREATE, encode_object(document)))
        if not reply.is_written:
            raise RequestError(OVER_QUOTA)

    async def create_unless_present(self, document: Document) -> None:
        reply = await self._call_store(ObjectCall(Action.REPLACE, encode_object(document)))
        if not (reply.is_written or (await self._call_store(ObjectCall(Action.READ))).version):
            raise RequestError(failures.ARCHIVE_UNAVAILABLE)

    def open_overflow(self, response_id: str) -> "DocumentStore":
        """Open the document that has the turn's items. See `overflow.py`."""
        metro = parse_metro(self.conversation_id.replace("conv_", "req_", 1)) or ""
        alias = format_alias(metro, self._tenant, compute_digest(response_id.encode()).hex())
        return self.open_document(alias)

    def open_document(self, document_id: str) -> "DocumentStore":
        arguments = self._service, self._runtime, self._tenant, document_id, self._key, self._call
        return DocumentStore(*arguments, UpdateQueue())

    async def load_document(self, *, allows_deleted: bool = False) -> Document:
        document, _ = self._snapshot = await self._read_object()
        if document.is_deleted and not allows_deleted:
            raise RequestError(self.describe_absence())
        return document

    async def update_document(
        self, change: Callable[[Document], Document], *, allows_deleted: bool = False
    ) -> Document:
        """Apply `change` to the current document until its result is stored, and return that.

        After a lost reply, `change` is applied to its own result. See `Document.apply_once`.
        """
        queue, update = self._queue, _Update(change, allows_deleted)
        if queue.updates:
            self._snapshot = None
        queue.updates.append(update)
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(WRITE_TIMEOUT_S), queue.lock:
                    await self._write_updates(update)
        finally:
            queue.updates.remove(update)
            self.has_uncertain_write = update.is_sent and not update.result
        if isinstance(update.result, Document):
            return update.result
        raise RequestError(update.result or _TOO_MANY_WRITERS)

    async def discard_document(self) -> None:
        """Replace whatever is stored with a tombstone."""
        version = (await self._call_store(ObjectCall(Action.READ))).version
        if not (await self._call_store(ObjectCall(Action.REPLACE, TOMBSTONE, version))).is_written:
            raise RequestError(_TOO_MANY_WRITERS)

    def describe_absence(self) -> Failure:
        message = f"The conversation {self.conversation_id!r} does not exist."
        return Failure(404, "conversation_not_found", message, "conversation")

    async def _write_updates(self, own_update: _Update) -> None:
        """Write every waiting update with `own_update`. After an error, the next caller retries."""
        get_time, failure_count = self._runtime.get_time, 0
        while not own_update.result:
            # A snapshot may be older than the other updates.
            snapshot, self._snapshot = self._snapshot, None
            updates = [own_update] if snapshot else [u for u in self._queue.updates if not u.result]
            document, version = snapshot or await self._read_object()
            changed, results = self._apply_updates(document, updates)
            sent_at = get_time()
            try:
                is_stored = changed is document or await self._write_document(
                    document, changed, version, updates
                )
            except RequestError as error:
                is_stored, failure_count = False, failure_count + 1
                is_outage = error.failure.code == failures.ARCHIVE_UNAVAILABLE.code
                if not is_outage or failure_count == _MAX_FAILED_WRITES:
                    raise
            if is_stored:
                for update, result in zip(updates, results, strict=True):
                    update.result = result
            elif not snapshot:
                delay_s = min(get_time() - sent_at, _MAX_RETRY_DELAY_S)
                await asyncio.sleep(self._runtime.rng.uniform(0, delay_s))

    def _apply_updates(
        self, document: Document, updates: list[_Update]
    ) -> tuple[Document, list[Document | Failure]]:
        results: list[Document | Failure] = []
        for update in updates:
            if document.is_deleted and not update.allows_deleted:
                results.append(self.describe_absence())
                continue
            try:
                results.append(document := update.change(document))
            except RequestError as error:
                results.append(error.failure)
        return document, results

    async def _write_document(
        self, stored: Document, changed: Document, version: str, updates: list[_Update]
    ) -> bool:
        for update in updates:
            update.is_sent = True
        erasing_ids = set(changed.list_erasing_ids())
        data = TOMBSTONE
        if erasing_ids or not changed.is_deleted:
            data = encode_object(replace(changed, revision=stored.revision + 1))
        owes_erasure = not erasing_ids.issubset(stored.list_erasing_ids())
        call = ObjectCall(Action.REPLACE, data, version, owes_erasure)
        return (await self._call_store(call)).is_written

    async def _read_object(self) -> tuple[Document, str]:
        reply = await self._call_store(ObjectCall(Action.READ))
        if not reply.version:
            raise RequestError(self.describe_absence())
        try:
            document = decode_object(self.conversation_id, reply.data, Document)
        except DamagedObjectError:
            raise RequestError(failures.ARCHIVE_DAMAGED) from None
        self.is_over_quota, size_bytes = reply.is_over_quota, document.size_bytes
        if self._call:
            self._call.hold_outcome(max(0, size_bytes - self._held_bytes))
            self._call.release_query_slot()
        self._held_bytes = max(size_bytes, self._held_bytes)
        return document, reply.version

    async def _call_store(self, call: ObjectCall) -> ObjectReply:
        try:
            return await self._service.call_conversation(
                self._tenant, self.conversation_id, call, self._key
            )
        except RequestError as error:
            if failures.is_absence(error):
                raise RequestError(self.describe_absence()) from None
            raise
