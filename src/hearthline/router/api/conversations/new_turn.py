"""The part of a response's creation that concerns its `conversation`."""

import contextlib

from hearthline.journal.records import Mode, RequestInfo
from hearthline.protocol.errors import RequestError
from hearthline.router.api.connection import Request
from hearthline.router.api.conversations.access import ConversationAccess
from hearthline.router.api.conversations.document import Document, OpenCall, Size
from hearthline.router.api.conversations.resent_items import find_new_indexes
from hearthline.router.api.conversations.sdk_retries import claim_open_turn, get_max_age_s
from hearthline.router.api.handlers import authenticate, prove_key
from hearthline.router.api.responses.conversations import Conversation, TurnReader
from hearthline.router.requests.interfaces import RequestHandle, RequestService
from hearthline.runtime import Runtime

_ITEM_OVERHEAD_BYTES = 256
"""An upper bound on an input item's ID and its response's."""


class NewTurn:
    def __init__(
        self,
        service: RequestService,
        runtime: Runtime,
        request: Request,
        reader: TurnReader,
        access: ConversationAccess,
        conversation: Conversation,
        body_hash: bytes,
        *,
        is_prewarm: bool,
    ) -> None:
        self._service = service
        self._runtime = runtime
        self._request = request
        self._reader = reader
        self._access = access
        self._conversation = conversation
        self._body_hash = body_hash
        self._is_prewarm = is_prewarm
        self._is_keyed = b"idempotency-key" in request.call.head.headers
        self._document: Document | None = None

    async def find_retried_request(self) -> RequestHandle | None:
        """For an SDK's retry, return the equal turn that no other call returns, if there is one."""
        request, service = self._request, self._service
        if self._is_keyed or not request.call.head.is_retry:
            return None
        tenant, key, store = request.call.tenant, prove_key(service, request), self._access.store
        arrived_at, document = self._runtime.get_wall_time(), await self._read_document()
        for response_id in document.list_open_turns(self._body_hash):
            self._document, started_at = None, self._runtime.get_time()
            min_end_at = arrived_at - get_max_age_s(document.open_calls[response_id])
            if state := await claim_open_turn(
                service, self._runtime, store, tenant, response_id, key, min_end_at
            ):
                return service.open_repeat(state, key)
            authenticate(service, request)
            self._reader.exclude_wait(self._runtime.get_time() - started_at)
        return None

    async def read_history(self, *, is_listed: bool) -> list[bytes]:
        """Return the stored items, and drop those that the input repeats."""
        document, conversation = await self._read_document(), self._conversation
        self._document, items = None, conversation.own_items
        new_indexes = self._request.call.run_parser(
            lambda: find_new_indexes(document.items, list(map(bytes, items)), conversation.own_ids)
        )
        conversation.own_items = [items[index] for index in new_indexes]
        if is_listed and not self._is_prewarm:
            conversation.refuse_references("input")
            document.check_new_turn(self._measure_input(), self._service.is_in_lost_metro)
        return [item.json for item in document.items]

    async def begin_turn(self, handle: RequestHandle) -> None:
        """List an accepted request, and release it. If that fails, its client never gets the ID."""
        response_id, size, store = handle.info.request_id, self._measure_input(), self._access.store

        def open_call(document: Document, *, has_failed: bool = True) -> Document:
            call = OpenCall(self._body_hash, has_failed=has_failed)
            return document if self._is_keyed else document.open_call(response_id, call)

        def list_turn(document: Document) -> Document:
            if self._is_prewarm:
                return document.begin_prewarm(response_id)
            changed = document.begin_turn(response_id, size, self._service.is_in_lost_metro)
            is_open = changed is not document and handle.info.mode is Mode.BLOCKING
            return open_call(changed, has_failed=False) if is_open else changed

        is_listed = False
        try:
            await store.update_document(list_turn)
            is_listed = True
            if isinstance(handle.state, RequestInfo):
                key = prove_key(self._service, self._request)
                await self._service.release_request(handle.info, key)
        except BaseException as error:
            handle.abandon()
            if is_listed and isinstance(error, RequestError):  # The release may have committed.
                with contextlib.suppress(RequestError):
                    await store.update_document(open_call)
            raise

    async def _read_document(self) -> Document:
        if not self._document:
            async with self._reader.hold_read_slot():
                self._document = await self._access.read_for_addition()
        return self._document

    def _measure_input(self) -> Size:
        """Return the size of the input, with one item for the answer."""
        items = self._conversation.own_items
        return Size(len(items) + 1, sum(map(len, items)) + _ITEM_OVERHEAD_BYTES * len(items))
