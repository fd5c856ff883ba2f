"""The part of a response's creation that concerns its `conversation`."""

from hearthline.journal.records import RequestInfo
from hearthline.protocol.errors import Failure, RequestError
from hearthline.router import failures
from hearthline.router.api.connection import Request
from hearthline.router.api.conversations.access import ConversationAccess
from hearthline.router.api.conversations.document import Document, Size
from hearthline.router.api.conversations.resent_items import find_new_indexes
from hearthline.router.api.handlers import prove_key
from hearthline.router.api.responses.conversations import Conversation, TurnReader
from hearthline.router.requests.interfaces import RequestHandle, RequestService

_ITEM_OVERHEAD_BYTES = 256
"""An upper bound on an input item's ID and its response's."""
_TURN_UNCONFIRMED = Failure(
    503,
    "turn_unconfirmed",
    "The turn may have started. List the conversation's items before you send it again.",
)


class NewTurn:
    def __init__(
        self,
        service: RequestService,
        request: Request,
        reader: TurnReader,
        access: ConversationAccess,
        conversation: Conversation,
        *,
        is_prewarm: bool,
    ) -> None:
        self._service = service
        self._request = request
        self._reader = reader
        self._access = access
        self._conversation = conversation
        self._is_prewarm = is_prewarm

    async def read_history(self, *, is_listed: bool) -> list[bytes]:
        """Return the stored items, and drop those that the input repeats."""
        async with self._reader.hold_read_slot():
            document = await self._access.read_for_addition()
        conversation, items = self._conversation, self._conversation.own_items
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

        def list_turn(document: Document) -> Document:
            if self._is_prewarm:
                return document.begin_prewarm(response_id)
            return document.begin_turn(response_id, size, self._service.is_in_lost_metro)

        try:
            await store.update_document(list_turn)
            if isinstance(handle.state, RequestInfo):
                await self._release_request(handle.info)
        except BaseException:
            handle.abandon()
            raise

    async def _release_request(self, info: RequestInfo) -> None:
        """Without an idempotency key, an SDK must not retry a release that may have committed."""
        try:
            await self._service.release_request(info, prove_key(self._service, self._request))
        except RequestError as error:
            is_unconfirmed = error.failure.code == failures.CREATION_UNCONFIRMED.code
            if is_unconfirmed and info.is_turn and not info.idempotency_hash:
                raise RequestError(_TURN_UNCONFIRMED) from None
            raise

    def _measure_input(self) -> Size:
        """Return the size of the input, with one item for the answer."""
        items = self._conversation.own_items
        return Size(len(items) + 1, sum(map(len, items)) + _ITEM_OVERHEAD_BYTES * len(items))
