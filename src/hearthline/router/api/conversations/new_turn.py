"""The part of a response's creation that concerns its `conversation`."""

from hearthline.journal.records import Mode, Outcome
from hearthline.protocol.errors import RequestError
from hearthline.router import failures
from hearthline.router.api.connection import Request
from hearthline.router.api.conversations.access import ConversationAccess
from hearthline.router.api.conversations.document import Document, RecentCall, Size, TurnState
from hearthline.router.api.conversations.resent_items import find_new_indexes
from hearthline.router.api.conversations.sdk_retries import find_equal_call, follows_lost_reply
from hearthline.router.api.handlers import prove_key
from hearthline.router.api.responses.conversations import Conversation, TurnReader
from hearthline.router.requests.interfaces import RequestHandle, RequestService, get_info

_ITEM_OVERHEAD_BYTES = 256
"""An upper bound on an input item's ID and its response's."""


class NewTurn:
    def __init__(
        self,
        service: RequestService,
        request: Request,
        reader: TurnReader,
        access: ConversationAccess,
        conversation: Conversation,
        body_hash: bytes,
        *,
        is_prewarm: bool,
    ) -> None:
        self._service = service
        self._request = request
        self._reader = reader
        self._access = access
        self._conversation = conversation
        self._body_hash = body_hash
        self._is_prewarm = is_prewarm
        self._is_keyed = b"idempotency-key" in request.call.head.headers
        self._document: Document | None = None

    async def find_retried_request(self) -> RequestHandle | None:
        """Return the request of an SDK's earlier try, unless that has failed."""
        request, service, document = self._request, self._service, await self._read_document()
        if self._is_keyed or not (call := find_equal_call(document, self._body_hash)):
            return None
        is_live = document.get_turn_state(call.result_id) in (TurnState.PENDING, TurnState.APPENDED)
        if not (is_live and request.call.head.is_retry):
            return None
        key = prove_key(service, request)
        try:
            state = await service.describe(request.call.tenant, call.result_id, key=key)
        except RequestError as error:
            if failures.is_absence(error):
                return None
            raise
        age_s = 0.0
        if isinstance(state, Outcome):
            if state.failure:
                return None
            age_s = self._reader.get_wall_time() - state.finished_at
        has_early_reply = get_info(state).mode is Mode.BACKGROUND
        is_unanswered = call.result_id in self._access.pending_ids and not has_early_reply
        is_retried = is_unanswered or follows_lost_reply(request, age_s)
        return service.open_repeat(state, key) if is_retried else None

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
        response_id, size = handle.info.request_id, self._measure_input()
        call = RecentCall(self._body_hash, response_id, self._reader.get_wall_time())

        def list_turn(document: Document) -> Document:
            if self._is_prewarm:
                return document.begin_prewarm(response_id)
            changed = document.begin_turn(response_id, size, self._service.is_in_lost_metro)
            if changed is document or self._is_keyed:
                return changed
            return changed.record_call(call)

        await self._access.begin_turn(handle, list_turn)

    async def _read_document(self) -> Document:
        if not self._document:
            async with self._reader.hold_read_slot():
                self._document = await self._access.read_for_addition()
        return self._document

    def _measure_input(self) -> Size:
        """Return the size of the input, with one item for the answer."""
        items = self._conversation.own_items
        return Size(len(items) + 1, sum(map(len, items)) + _ITEM_OVERHEAD_BYTES * len(items))
