"""The handlers of `/v1/conversations`."""

import functools
from typing import Annotated, TypeVar

import msgspec
from msgspec.structs import replace

from hearthline.journal.owed_turns import parse_conversation_id
from hearthline.protocol.engine_request import MAX_MESSAGE_COUNT, check_message
from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.validation import validate_fields
from hearthline.router import failures
from hearthline.router.api.connection import Request
from hearthline.router.api.conversations.access import ConversationAccess, Conversations
from hearthline.router.api.conversations.document import Document, Item, compute_digest, hash_call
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
from hearthline.router.api.responses.tools import JsonObject
from hearthline.router.requests.interfaces import RequestService, TurnCall, TurnStep, get_info
from hearthline.runtime import Runtime

_PATH = "/v1/conversations"
_SEGMENT = "[^/]{1,200}"
_CHANGE_ID_BYTES = 8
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

    def wrap_deletion(self, delete_request: Handler, deleted_object: str) -> Handler:
        """Return a handler that also removes a response's items from its conversation."""

        async def delete_turn(request: Request) -> Response | None:
            tenant, response_id = authenticate(self._service, request), request.path_parameter
            key, conversation_id = prove_key(self._service, request), None
            try:
                call = TurnCall(TurnStep.FIND)
                info = get_info(await self._service.call_turn(tenant, response_id, call, key))
                conversation_id = parse_conversation_id(info) if info.is_stored else None
            except RequestError as error:
                if not (failures.is_absence(error) or failures.is_damage(error)):
                    raise
            if not conversation_id:
                return await delete_request(request)
            access = self._conversations.open_conversation(request, conversation_id)
            had_items = await access.delete_turn(response_id)
            try:
                return await delete_request(request)
            except RequestError as error:
                if not (had_items and failures.is_absence(error)):
                    raise
            fields = {"id": response_id, "object": deleted_object, "deleted": True}
            return Response(msgspec.json.encode(fields))

        return delete_turn

    async def _create_conversation(self, request: Request) -> Response:
        tenant = authenticate(self._service, request)
        fields = _parse_body(request, _Creation)
        conversation_id = self._service.create_conversation_id(tenant)
        encoded = await self._encode_items(request, fields.items or [])
        items = _build_items(encoded, compute_digest(conversation_id.encode(), *encoded))
        document = Document(
            int(self._runtime.get_wall_time()), fields.metadata or {}, has_links=True
        )
        access = self._conversations.open_conversation(request, conversation_id)
        await access.store.create_document(document.append_items(items))
        return _render_conversation(access, document)

    async def _retrieve_conversation(self, request: Request) -> Response:
        access = self._open_conversation(request)
        return _render_conversation(access, await access.read_document())

    async def _update_conversation(self, request: Request) -> Response:
        access, metadata = self._open_conversation(request), _parse_body(request, _Update).metadata
        change_id = self._runtime.generate_secret(_CHANGE_ID_BYTES)
        change = functools.partial(replace, metadata=metadata or {})
        document = await access.store.update_document(lambda e: e.apply_once(change_id, change))
        return _render_conversation(access, document)

    async def _delete_conversation(self, request: Request) -> Response:
        access = self._open_conversation(request)
        await access.delete_conversation()
        fields = {"id": access.conversation_id, "object": "conversation.deleted", "deleted": True}
        return Response(msgspec.json.encode(fields))

    async def _list_items(self, request: Request) -> Response:
        access, query = self._open_conversation(request), parse_query(request.query, ListQuery)
        document = await access.read_document()
        items = {item.item_id: item.json for item in document.items}
        removed_index = document.find_removed_index(query.after) if query.after else None
        page = render_page(items, query, access.conversation_id, removed_index)
        return Response(msgspec.json.encode(page))

    async def _add_items(self, request: Request) -> Response:
        """Append the body's items. A keyed repeat gives its items the same IDs, and adds none."""
        access = self._open_conversation(request)
        key = parse_create_headers(request.call.head.headers).idempotency_key
        encoded, body_hash = await self._parse_addition(request, key)
        await access.read_for_addition()
        try:
            if key:
                id_digest = await _add_keyed_items(access, encoded, key, body_hash)
            else:
                id_digest = await self._add_unkeyed_items(access, encoded)
        except RequestError as error:
            may_retry = bool(key) or not access.store.has_uncertain_write
            return create_error_response(error.failure, may_retry=may_retry)
        rendered = [render_item(e.json, e.item_id) for e in _build_items(encoded, id_digest)]
        return Response(msgspec.json.encode(render_list(rendered, has_more=False)))

    async def _parse_addition(self, request: Request, key: str | None) -> tuple[list[bytes], bytes]:
        items = _parse_body(request, _Addition).items
        body_hash = (
            request.call.run_parser(lambda: hash_call({"items": items}, key)) if key else b""
        )
        return await self._encode_items(request, items), body_hash

    async def _add_unkeyed_items(self, access: ConversationAccess, encoded: list[bytes]) -> bytes:
        """Return the digest from which the items' IDs are made."""
        change_id = self._runtime.generate_secret(_CHANGE_ID_BYTES)
        id_digest = compute_digest(change_id, *encoded)

        def append_items(document: Document) -> Document:
            return document.append_items(_build_items(encoded, id_digest))

        await access.store.update_document(lambda each: each.apply_once(change_id, append_items))
        return id_digest

    async def _retrieve_item(self, request: Request) -> Response:
        document, item_id = (
            await self._open_conversation(request).read_document(),
            _get_item_id(request),
        )
        if not (item := next((each for each in document.items if each.item_id == item_id), None)):
            raise _create_missing_item_error(item_id)
        return Response(msgspec.json.encode(render_item(item.json, item.item_id)))

    async def _delete_item(self, request: Request) -> Response:
        access, item_id = self._open_conversation(request), _get_item_id(request)
        if not (document := await access.delete_item(item_id)):
            raise _create_missing_item_error(item_id)
        return _render_conversation(access, document)

    def _open_conversation(self, request: Request) -> ConversationAccess:
        conversation_id = request.path_parameter.partition("/")[0]
        return self._conversations.open_conversation(request, conversation_id)

    async def _encode_items(self, request: Request, items: list[JsonObject]) -> list[bytes]:
        """Refuse an item that no turn could use."""
        call = request.call
        reader = CallTurnReader(self._service, request, call.tenant, self._runtime)
        conversation = call.run_parser(lambda: Conversation(None, items, reader))
        conversation.refuse_references("items")
        resolved = await conversation.resolve_items()

        def check_items() -> None:
            for index, item in enumerate(resolved):
                check_message(translate_item(item, path := f"items[{index}]"), path)

        call.run_parser(check_items)
        return [bytes(item) for item in conversation.own_items]


async def _add_keyed_items(
    access: ConversationAccess, encoded: list[bytes], key: str, body_hash: bytes
) -> bytes:
    """Return the digest from which the items' IDs are made, which is the first call's."""
    id_digest, key_hash = compute_digest(key.encode(), *encoded), compute_digest(key.encode())
    items = _build_items(encoded, id_digest)
    document = await access.store.update_document(
        lambda each: each.append_keyed_items(items, key_hash, body_hash, id_digest)
    )
    return document.addition_digests.get(body_hash, id_digest)


def _build_items(encoded: list[bytes], id_digest: bytes) -> list[Item]:
    return [Item(f"item_{id_digest.hex()}_{index}", item) for index, item in enumerate(encoded)]


def _parse_body(request: Request, body_type: type[_T]) -> _T:
    return request.call.parse_body(
        lambda body: validate_fields(decode_body(body or b"{}"), body_type)
    )


def _get_item_id(request: Request) -> str:
    return request.path_parameter.rpartition("/")[2]


def _create_missing_item_error(item_id: str) -> RequestError:
    message = f"The conversation has no item {item_id!r}."
    return RequestError(Failure(404, "item_not_found", message))


def _render_conversation(access: ConversationAccess, document: Document) -> Response:
    fields = {
        "id": access.conversation_id,
        "object": "conversation",
        "created_at": document.created_at,
        "metadata": document.metadata,
    }
    return Response(msgspec.json.encode(fields))
