"""One call's reads and conditional writes of a conversation, whichever metro stores it.

A turn's outcome alone decides whether it belongs to its conversation, so any call can append it:

1. The conversation lists a turn as pending before any client learns its ID.
2. A turn without an idempotency key is held until then. So if that write fails, whether or not it
   has taken effect, the outcome is a refusal without any text. A keyed turn runs for its repeat.
3. A read returns only after it has appended every pending turn that has completed.

So a turn that any call has reported as completed is in every later read, and a retry never
doubles a turn. See journal/conversations-api.md.
"""

import asyncio
import contextlib
import copy
import functools
import weakref
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from http import HTTPStatus

import msgspec
from msgspec.structs import replace

from hearthline.archive.concurrency import map_concurrently
from hearthline.archive.conversation_objects import Action, ObjectCall, ObjectReply
from hearthline.archive.encoding import DamagedObjectError, decode_object, encode_object
from hearthline.journal.conversations import StoredTurn
from hearthline.journal.records import Outcome, RequestInfo
from hearthline.protocol.errors import Failure, RequestError
from hearthline.router import failures
from hearthline.router.api.connection import Request
from hearthline.router.api.conversations.document import Document, Item, create_size_error
from hearthline.router.api.conversations.retries import RetryQueue
from hearthline.router.api.handlers import authenticate, hold_state, prove_key
from hearthline.router.api.responses.input_list import assign_input_ids
from hearthline.router.api.responses.rendering import render_outcome
from hearthline.router.requests.deliveries import build_receipt
from hearthline.router.requests.interfaces import RequestHandle, RequestService
from hearthline.router.requests.outcomes import was_refused
from hearthline.runtime import Runtime

WRITE_TIMEOUT_S = 20.0
"""The timeout of a change, with its wait behind other writers of the same conversation."""
APPEND_TIMEOUT_S = 10.0
"""How long a completion waits for its items to be added to its conversation."""

_FETCH_TIMEOUT_S = 2.0
"""The same for a fetch, which answers either way."""
_RETRY_DELAY_S = 0.5
_MAX_FAILED_WRITES = 4
"""S3 can refuse a conditional write beside a concurrent one, which looks like an outage."""
_MAX_RETRY_DELAY_S = 0.2
_TOO_MANY_WRITERS = Failure(
    429, "rate_limit_exceeded", "Too many other calls are changing this conversation."
)
_OVER_QUOTA = Failure(
    400,
    "storage_limit_exceeded",
    "The tenant's conversations exceed their storage limit. Delete some.",
    "conversation",
)


@dataclass(eq=False, slots=True)
class _Update:
    change: Callable[[Document], Document]
    allows_deleted: bool
    is_sent: bool = False
    result: Document | Failure | None = None


@dataclass
class _UpdateQueue:
    """One router's calls that wait to change a conversation. The lock's holder writes for all."""

    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    updates: list[_Update] = field(default_factory=list)


class Conversations:
    def __init__(self, service: RequestService, runtime: Runtime) -> None:
        self._service = service
        self._runtime = runtime
        self._queues = weakref.WeakValueDictionary[tuple[str, str], _UpdateQueue]()
        self._retries = RetryQueue(runtime)

    def open_conversation(self, request: Request, conversation_id: str) -> "ConversationAccess":
        tenant = request.call.tenant or authenticate(self._service, request)
        queue = self._queues.setdefault((tenant, conversation_id), _UpdateQueue())
        return ConversationAccess(
            self._service,
            self._runtime,
            request,
            tenant,
            conversation_id,
            queue,
            self._retries,
        )


class ConversationAccess:
    """Reads and changes one conversation for one call. Each method raises `RequestError`."""

    def __init__(
        self,
        service: RequestService,
        runtime: Runtime,
        request: Request,
        tenant: str,
        conversation_id: str,
        queue: _UpdateQueue,
        retries: RetryQueue,
    ) -> None:
        self.conversation_id = conversation_id
        self.has_uncertain_write = False
        """Whether the last update has failed, but may have taken effect."""
        self._service = service
        self._runtime = runtime
        self._request: Request | None = request
        """The call that holds what is read, or None in a background retry."""
        self._tenant = tenant
        self._key = prove_key(service, request)
        self._queue = queue
        self._retries = retries
        self._snapshot: tuple[Document, str] | None = None
        """The last read and its version, with which the next update starts."""
        self._held_bytes = 0
        self._is_over_quota = self._is_full = False

    async def create_document(self, document: Document) -> None:
        if not (await self._call_store(Action.CREATE, encode_object(document))).is_written:
            raise RequestError(_OVER_QUOTA)

    async def read_document(self) -> Document:
        """Return the conversation with every turn that has completed."""
        document, _ = self._snapshot = await self._load_document()
        for response_id in document.pending_ids:
            document = await self._end_turn(response_id) or document
        return document

    async def append_turn(self, response_id: str, *, is_required: bool) -> None:
        """Copy a completed turn's items before it expires.

        In an outage, that continues in the background, and only `is_required` raises. After a
        revocation of this call's key, the next read does it.
        """
        failure = failures.ARCHIVE_UNAVAILABLE
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(APPEND_TIMEOUT_S if is_required else _FETCH_TIMEOUT_S):
                while True:
                    try:
                        await self._try_append(response_id)
                        return
                    except RequestError as error:
                        if is_absence(error) or error.failure.status == HTTPStatus.UNAUTHORIZED:
                            return
                        failure = error.failure
                    await asyncio.sleep(self._runtime.add_jitter(_RETRY_DELAY_S))
        self._retry_later(ConversationAccess._try_append, response_id)
        if is_required:
            raise RequestError(failure)

    async def read_for_addition(self) -> Document:
        """Act as `read_document`, but refuse a conversation that may not grow."""
        document = await self.read_document()
        if self._is_full:
            raise create_size_error()
        if self._is_over_quota:
            raise RequestError(_OVER_QUOTA)
        return document

    async def update_document(
        self, change: Callable[[Document], Document], *, allows_deleted: bool = False
    ) -> Document:
        """Apply `change` to the current document until its result is stored, and return that."""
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

    async def begin_turn(self, handle: RequestHandle) -> None:
        """Record an accepted request as pending. If that fails, its client never gets the ID."""
        info = handle.info
        try:
            await self.update_document(lambda each: each.begin_turn(info.request_id))
            if not info.idempotency_hash:
                await self._service.release_request(info, self._key)
        except BaseException:
            handle.abandon()
            if info.idempotency_hash:
                self._retry_later(ConversationAccess._list_refused_turn, info.request_id)
            raise

    async def remove_turn(self, response_id: str) -> None:
        try:
            await self.update_document(lambda each: each.remove_turn(response_id))
        except RequestError as error:
            if not is_absence(error):
                raise

    async def delete_conversation(self) -> None:
        """Delete the items, and then the responses.

        A repeat after an error finds those that remain.
        """
        document = await self.update_document(Document.mark_deleted, allows_deleted=True)
        await map_concurrently(self.delete_response, document.pending_ids)
        await self._call_store(Action.DELETE)

    async def delete_response(self, response_id: str) -> None:
        try:
            await self._service.delete(self._tenant, response_id, self._key, is_indirect=True)
        except RequestError as error:
            if not (is_absence(error) or self._service.is_in_lost_metro(response_id)):
                raise

    def _retry_later(
        self, step: Callable[["ConversationAccess", str], Awaitable[None]], response_id: str
    ) -> None:
        async def run_step(detached: ConversationAccess) -> None:
            await step(copy.copy(detached), response_id)  # No snapshot stays in the queue.

        detached = copy.copy(self)
        detached._request = detached._snapshot = None
        self._retries.add_step((step.__name__, response_id), functools.partial(run_step, detached))

    async def _try_append(self, response_id: str) -> None:
        document, _ = self._snapshot = await self._load_document()
        if response_id in document.pending_ids and not await self._end_turn(response_id):
            raise RequestError(failures.JOURNAL_UNAVAILABLE)  # A restore has lost its outcome.

    async def _list_refused_turn(self, response_id: str) -> None:
        """Make the conversation's delete reach a keyed turn, which runs despite its refusal."""
        # Unlike a deleted conversation, a metro that this router does not know raises here.
        read = ObjectCall(Action.READ)
        await self._service.call_conversation(self._tenant, self.conversation_id, read, self._key)
        try:
            await self.update_document(lambda each: each.add_unused_turn(response_id))
        except RequestError as error:
            if not is_absence(error):
                raise
            await self.delete_response(response_id)

    async def _end_turn(self, response_id: str) -> Document | None:
        """Return None if the response is unfinished. If its state is unknown, this raises."""
        try:
            state = await self._read_response(response_id)
        except RequestError:
            if not self._service.is_in_lost_metro(response_id):
                raise
            return await self.update_document(lambda each: each.skip_turn(response_id))
        if isinstance(state, RequestInfo):
            return None
        if not state or was_refused(state):
            return await self.update_document(lambda each: each.append_turn(response_id, ()))
        if state.failure:
            return await self.update_document(lambda each: each.skip_turn(response_id))
        items = await _list_turn_items(state)
        document = await self.update_document(lambda each: each.append_turn(response_id, items))
        if response_id in document.pending_ids:
            self._is_full = True
        elif receipt := build_receipt(state):
            self._service.report_delivery(state.info, receipt, self._key)
        return document

    async def _write_updates(self, own_update: _Update) -> None:
        """Write every waiting update with `own_update`. After an error, the next caller retries."""
        get_time, failure_count = self._runtime.get_time, 0
        while not own_update.result:
            # A snapshot may be older than the other updates.
            snapshot, self._snapshot = self._snapshot, None
            updates = [own_update] if snapshot else [u for u in self._queue.updates if not u.result]
            document, version = snapshot or await self._load_document(allows_deleted=True)
            changed, results = self._apply_updates(document, updates)
            sent_at = get_time()
            try:
                is_stored = changed is document or await self._write_document(
                    replace(changed, revision=document.revision + 1), version, updates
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
                results.append(self._describe_absence())
                continue
            try:
                results.append(document := update.change(document))
            except RequestError as error:
                results.append(error.failure)
        return document, results

    async def _write_document(
        self, document: Document, version: str, updates: list[_Update]
    ) -> bool:
        for update in updates:
            update.is_sent = True
        return (await self._call_store(Action.REPLACE, encode_object(document), version)).is_written

    async def _load_document(self, *, allows_deleted: bool = False) -> tuple[Document, str]:
        reply = await self._call_store(Action.READ)
        try:
            document = reply.data and decode_object(self.conversation_id, reply.data, Document)
        except DamagedObjectError:
            raise RequestError(failures.ARCHIVE_UNAVAILABLE) from None
        if not isinstance(document, Document) or (document.is_deleted and not allows_deleted):
            raise RequestError(self._describe_absence())
        self._is_over_quota, size_bytes = reply.is_over_quota, document.size_bytes
        if self._request:
            self._request.call.hold_outcome(max(0, size_bytes - self._held_bytes))
            self._request.call.release_query_slot()
        self._held_bytes = max(size_bytes, self._held_bytes)
        return document, reply.version

    async def _read_response(self, response_id: str) -> RequestInfo | Outcome | None:
        try:
            state = await self._service.describe(
                self._tenant, response_id, key=self._key, is_poll=True
            )
        except RequestError as error:
            if not is_absence(error):
                raise
            return None
        if self._request:
            hold_state(self._request, state)
        return state

    async def _call_store(
        self, action: Action, data: bytes = b"", version: str = ""
    ) -> ObjectReply:
        call = ObjectCall(action, data, version)
        try:
            return await self._service.call_conversation(
                self._tenant, self.conversation_id, call, self._key
            )
        except RequestError as error:
            raise RequestError(self._describe_absence()) if is_absence(error) else error from None

    def _describe_absence(self) -> Failure:
        message = f"The conversation {self.conversation_id!r} does not exist."
        return Failure(404, "conversation_not_found", message, "conversation")


def is_absence(error: BaseException) -> bool:
    statuses = HTTPStatus.NOT_FOUND, HTTPStatus.GONE
    return isinstance(error, RequestError) and error.failure.status in statuses


async def _list_turn_items(outcome: Outcome) -> list[Item]:
    response_id = outcome.info.request_id
    own_input = msgspec.json.decode(outcome.conversation_state, type=StoredTurn).input
    items = [
        Item(item_id, item, response_id)
        for item_id, item in assign_input_ids(response_id, own_input, keeps_ids=False).items()
    ]
    output = (await render_outcome(outcome))["output"]
    return items + [Item(item["id"], msgspec.json.encode(item), response_id) for item in output]
