"""The handlers of `/v1/conversations`."""

import hashlib
from typing import Annotated, TypeVar

import msgspec
from msgspec.structs import replace

from hearthline.protocol.engine_request import MAX_MESSAGE_COUNT
from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.validation import validate_fields
from hearthline.router.api.connection import Request
from hearthline.router.api.conversations.access import (
    ConversationAccess,
    Conversations,
    is_absence,
)
from hearthline.router.api.conversations.document import Document, Item
from hearthline.router.api.handlers import (
    REQUEST_ID_PATTERN,
    Handler,
    Routes,
    authenticate,
    prove_key,
)
from hearthline.router.api.inputs import decode_body, parse_create_headers, parse_query
from hearthline.router.api.parsing import Label, Metadata
from hearthline.router.api.response import Response, create_error_response
from hearthline.router.api.responses.conversations import Conversation
from hearthline.router.api.responses.endpoints import CallTurnReader
from hearthline.router.api.responses.input_items import translate_item
from hearthline.router.api.responses.input_list import (
    ListQuery,
    render_item,
    render_list,
    render_page,
)
from hearthline.router.api.responses.rendering import find_conversation_id
from hearthline.router.api.responses.tools import JsonObject
from hearthline.router.requests.interfaces import RequestService, get_info
from hearthline.runtime import Runtime

_PATH = "/v1/conversations"
_SEGMENT = "[^/]{1,200}"
_ITEM_ID_BYTES = 16
_Items = Annotated[list[JsonObject], msgspec.Meta(max_length=MAX_MESSAGE_COUNT)]
_T = TypeVar("_T")


class _Creation(msgspec.Struct, forbid_unknown_fields=True):
    items: _Items | None = None
    metadata: Metadata | None = None
    safety_identifier: Label | None = None
    """A hint."""


class _Update(msgspec.Struct, forbid_unknown_fields=True):
    metadata: Metadata | None


class _Addition(msgspec.Struct, forbid_unknown_fields=True):
    items: _Items


class ConversationEndpoints:
    """Creates, reads, updates and deletes conversations and their items."""

    def __init__(
        self, service: RequestService, runtime: Runtime, conversations: Conversations
    ) -> None:
        self._service = service
        self._runtime = runtime
        self._conversations = conversations

    def get_routes(self) -> Routes:
        return {
            _PATH: {b"POST": self._create_conversation},
            f"{_PATH}/{REQUEST_ID_PATTERN}": {
                b"GET": self._retrieve_conversation,
                b"POST": self._update_conversation,
                b"DELETE": self._delete_conversation,
            },
            f"{_PATH}/{REQUEST_ID_PATTERN}/items": {
                b"GET": self._list_items,
                b"POST": self._add_items,
            },
            f"{_PATH}/({_SEGMENT}/items/{_SEGMENT})": {
                b"GET": self._retrieve_item,
                b"DELETE": self._delete_item,
            },
        }

    def wrap_deletion(self, delete_request: Handler) -> Handler:
        """Return a handler that also removes a response's items from its conversation."""

        async def delete_turn(request: Request) -> Response | None:
            tenant, response_id = authenticate(self._service, request), request.path_parameter
            key, conversation_id = prove_key(self._service, request), None
            try:
                state = await self._service.describe(tenant, response_id, key=key, is_poll=True)
                conversation_id = find_conversation_id(get_info(state))
            except RequestError as error:
                if not is_absence(error):
                    raise
            if not conversation_id:
                return await delete_request(request)
            # A deleted response no longer names its conversation, so the items go first. A repeat
            # of its idempotency key can add them again until it is deleted.
            access = self._conversations.open_conversation(request, conversation_id)
            await access.remove_turn(response_id)
            response = await delete_request(request)
            await access.remove_turn(response_id)
            return response

        return delete_turn

    async def _create_conversation(self, request: Request) -> Response:
        tenant = authenticate(self._service, request)
        fields = _parse_body(request, _Creation)
        conversation_id = self._service.create_conversation_id(tenant)
        items = await self._build_items(request, fields.items or [], conversation_id.encode())
        document = Document(int(self._runtime.get_wall_time()), fields.metadata or {})
        access = self._conversations.open_conversation(request, conversation_id)
        await access.create_document(document.append_items(items))
        return _render_conversation(access, document)

    async def _retrieve_conversation(self, request: Request) -> Response:
        access = self._open_conversation(request)
        return _render_conversation(access, await access.read_document())

    async def _update_conversation(self, request: Request) -> Response:
        access, metadata = self._open_conversation(request), _parse_body(request, _Update).metadata
        document = await access.update_document(lambda each: replace(each, metadata=metadata or {}))
        return _render_conversation(access, document)

    async def _delete_conversation(self, request: Request) -> Response:
        access = self._open_conversation(request)
        await access.delete_conversation()
        fields = {"id": access.conversation_id, "object": "conversation.deleted", "deleted": True}
        return Response(msgspec.json.encode(fields))

    async def _list_items(self, request: Request) -> Response:
        access, query = self._open_conversation(request), parse_query(request.query, ListQuery)
        items = {item.item_id: item.json for item in (await access.read_document()).items}
        return Response(msgspec.json.encode(render_page(items, query, access.conversation_id)))

    async def _add_items(self, request: Request) -> Response:
        """Append the body's items to the conversation.

        With an `Idempotency-Key`, a repeat gives its items the same IDs, and adds none.
        """
        access = self._open_conversation(request)
        key = parse_create_headers(request.call.head.headers).idempotency_key
        seed = key.encode() if key else self._runtime.generate_secret(_ITEM_ID_BYTES)
        items = await self._build_items(request, _parse_body(request, _Addition).items, seed)
        digest = _compute_digest(*(item.item_id.encode() for item in items))

        def append_items(document: Document) -> Document:
            if key:
                return document.append_keyed_items(items, _compute_digest(seed), digest)
            return document.append_items(items)

        await access.read_for_addition()
        try:
            await access.update_document(append_items)
        except RequestError as error:
            may_retry = bool(key) or not access.has_uncertain_write
            return create_error_response(error.failure, may_retry=may_retry)
        rendered = [render_item(item.json, item.item_id) for item in items]
        return Response(msgspec.json.encode(render_list(rendered, has_more=False)))

    async def _retrieve_item(self, request: Request) -> Response:
        item = await _read_item(self._open_conversation(request), request)
        return Response(msgspec.json.encode(render_item(item.json, item.item_id)))

    async def _delete_item(self, request: Request) -> Response:
        access = self._open_conversation(request)
        item = await _read_item(access, request)
        if item.response_id:
            await access.delete_response(item.response_id)
        document = await access.update_document(lambda each: each.remove_item(item.item_id))
        return _render_conversation(access, document)

    def _open_conversation(self, request: Request) -> ConversationAccess:
        conversation_id = request.path_parameter.partition("/")[0]
        return self._conversations.open_conversation(request, conversation_id)

    async def _build_items(
        self, request: Request, items: list[JsonObject], seed: bytes
    ) -> list[Item]:
        """Refuse an item that no turn could use. The IDs depend on `seed` and on all items."""
        call = request.call
        reader = CallTurnReader(self._service, request, call.tenant, self._runtime)
        conversation = call.run_parser(lambda: Conversation(None, items, reader))
        conversation.refuse_references("items")
        resolved = await conversation.resolve_items()
        call.run_parser(lambda: [translate_item(e, f"items[{i}]") for i, e in enumerate(resolved)])
        encoded = [bytes(item) for item in conversation.own_items]
        prefix = f"item_{_compute_digest(seed, *encoded).hex()}"
        return [Item(f"{prefix}_{index}", item) for index, item in enumerate(encoded)]


def _compute_digest(*parts: bytes) -> bytes:
    return hashlib.blake2s(b"\n".join(parts), digest_size=_ITEM_ID_BYTES).digest()


def _parse_body(request: Request, body_type: type[_T]) -> _T:
    return request.call.parse_body(
        lambda body: validate_fields(decode_body(body or b"{}"), body_type)
    )


async def _read_item(access: ConversationAccess, request: Request) -> Item:
    item_id = request.path_parameter.rpartition("/")[2]
    for item in (await access.read_document()).items:
        if item.item_id == item_id:
            return item
    message = f"The conversation has no item {item_id!r}."
    raise RequestError(Failure(404, "item_not_found", message))


def _render_conversation(access: ConversationAccess, document: Document) -> Response:
    fields = {
        "id": access.conversation_id,
        "object": "conversation",
        "created_at": document.created_at,
        "metadata": document.metadata,
    }
    return Response(msgspec.json.encode(fields))
